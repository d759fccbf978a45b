# Three missing members revived an interrupted write

Cases core-1 and leads-2 (losses), core-8 and leads-7 (outages). The independent checks of the storage protocol and of its leads found them on real processes.

**How it showed.** A gateway crashed when its PUT was on two members. A conditional PUT of the key was acknowledged and read. Then a zone was lost, or two nodes just as a temporary member gave
its slot back. After the repair, GET returned the interrupted PUT. While the nodes were only down, the joining member never voted, so the whole group took no write.

**Cause.** A merge abandoned a record only if five sources lacked it. Six sources with two holders have four. If others might still answer, the merge failed; otherwise it took the record, which then had three holders.
A special rule counted a moving slot's member as the fifth, but only for a complete migration source.

| Option | Result |
|---|---|
| A flag "the source had caught up" for that special rule | Not built: it covers leads-2, but not a zone. |
| Abstain for the disputed key, and vote for the others | Not built. As a source of later merges, the member still has or lacks the record, so the abstention would have to be durable and in every merge reply. |
| Count what the proof needs | Chosen. The special rule is gone. |

**Fix.** An acknowledged or read record has had seven holders. So three sources that lack it are a proof, once two restarted ones are left out as possibly rolled back; five was that number with both rollbacks assumed.
Every read quorum of sources has three such sources beside two holders, so one interrupted write no longer fails a merge. A merge still waits for all responsive members before it relies on fewer than five.
With fewer sources than a read quorum, a later confirmed write wins. A read ignores the record under the same count.

**My wrong guesses.**
- I assumed that a read needs seven holders. Five suffice if they await no confirmation, and a member forgot that at a restart, or never knew it of a record that it had merged. A merge now marks an unconfirmed record that some
  sources lack, which also makes the member finish it within seconds. The model's `READ_FROM_FIVE` shows the stale read otherwise.
- I assumed that the conditional write was on seven members. The new model failed with six missing: a holder of the interrupted write answered its commit as if it had stored it, so it could be on five. Such a holder now refuses (`HOLDER_VOTES`).

- I assumed that the marking by merges was enough. A restarted member whose five sources all have the record sees no difference, so six restarted holders returned it. A member now reports every unconfirmed record from before its start as
  awaiting confirmation, until one of its merges has had seven members. Doing that for good would be simpler, but after a power loss the keys of the writes in flight would need seven members for hours.

- The marking by merges first applied to every format. `Upgrade.RepairsStripesOfVersion030` and `050` then failed in 6 of 9 runs: those releases confirm nothing, so their acknowledged records needed seven members for 2 s after a catch-up,
  under a `healthy` status. A cluster of format 3 now marks none, as after a restart. It can therefore still return an unanswered write that is later abandoned, until its upgrade is finalized.

**What remains.** A merge still waits for silent members, and so withholds its vote for all keys, in two cases. One is two fenced, interrupted writes of one key with different holders, beside three missing members
(`KnownIssueInterruptedWrite.*`). The holders of the higher one may have had the lower one, so it may have been read, and its shards may also be gone: neither choice is safe. The other, from reading the code, is an outdated record
whose sources have all restarted without voting since. Both end when a silent member returns or goes out.

**Tests.** `DisputedRecordTest.*`, `InterruptedWriteTest.FencedRecordDoesNotKeepAReplacementFromVoting`, `RestartedHolderStillAwaitsItsConfirmation` and `NoReadReturnsItFromSixRestartedHolders`, and `spec/abandoned_write.pml`.
The campaign's new part `interruptions` fails 115 of seeds 1 to 120 on 0.7.0: 8 undone writes, 26 outages, 43 late imports and 38 late proposals. Its first version found neither of the first two: the writers waited so long before
their commits that they probed the disks first, and sent nothing.

**Cost.** No format or message changes. A conditional write beside two holders needs all seven other members until the holders have dropped the record. A restart no longer makes the key of an interrupted write readable from five or six members.
A node of 0.7.0 keeps the old rules.
