# A commit was repeated after its client had gone

**Found by** the fault campaign, in seed 100369 of the outages. It was not tried on real processes.

**How it showed.** A gateway was cut off from most nodes for 177 ms during a PUT. The client closed its connection and
completed a multipart upload of the same key, which got 200. Later reads returned the PUT.

**Cause.** The gateway checked the connection before a commit, but not before its further rounds. A completion is a
conditional write, which ranks directly after its base, and so below every plain write that has claimed a version. It
finishes such a commit first if a member has it, but here none had. A DELETE was affected like a PUT.

**Fix.** `RecordWriter` begins no round once the client has gone. What remains is the state after a gateway's crash.

**Left open at first,** and fixed in [586](586-interrupted-writes-again.md). A round that was sent before the client left, and that the network delays until after the later
conditional write, still replaces it. The history is linearizable, but an acknowledged write is lost. The campaign does
not delay frames in this way. Neither of these options was implemented:

| Option | Problem |
|---|---|
| Members refuse a plain write whose version is below that of their conditional one | Every plain write that overlaps a conditional one would fail, and a race leaves it on any number of members. |
| The conditional write ranks above the claim | A plain write that is still running would get 200 and be lost ([575](575-interrupted-write-outranks-later-ones.md)). |

**Cost.** A commit that loses its first round and its client is left to the members, who finish it after 2 s if they have it.

**Tests.** `AbandonedCommitTest`. `ALostCommitIsNotRepeated` and `ALostDeleteIsNotRepeated` fail without the fix.
`ADelayedCommitUndoesNoLaterWrite` shows the delayed round.
