# A late commit replaced an acknowledged conditional write

**Found by** reading the three earlier fixes ([575](575-interrupted-write-outranks-later-ones.md), [586](586-interrupted-writes-again.md),
[589](589-repeated-commits.md)), and shown in the simulator.

**How it showed.** A PUT's gateway had crashed. A conditional write that started afterwards got 200, and the key then had the
PUT's value. There were three ways:

| Trigger | Test that failed before |
|---|---|
| The commit reaches 3 or more members between the later write's last lookup and its commit. | `LateCommitTest` |
| A repeated commit is on three members, of which one is silent. | `InterruptedWriteTest.RepeatedCommitOnThreeMembers...` |
| A reader's write-back of the record is delayed. Found while writing the model. | `InterruptedWriteTest.DelayedWriteBack...` |

**Cause.** A conditional write ranks directly after its base, and so below the PUT. Only its own record kept the PUT out, which
was too late, and write-backs passed unchecked. Each earlier fix had closed one order of messages.

**Fix.** The lookup in each ballot is a fence ([the rules](../docs/developers/protocol.md#interrupted-writes)). A write is proposed only once 7 members have promised
to refuse older plain writes and have none. Ballots are durable and totally ordered, so no later fence is below one that a dead writer has seen.

| Option | Why it lost |
|---|---|
| Detect the overtaking at the commit | The conditional write may already have been read, so every overlap with a running PUT would end in 503. |
| Rank every write by a stored ballot | The cleanest, but it changes the stored record and every comparison of ranks, and 0.5.0 could not run beside it. |
| Let a refused PUT run a ballot | It loses every race against a faster chain of conditional writes. |
| Fence only if a claim is seen | Restarts erase claims, while the PUT's writer may go on. |

**The model.** `spec/fence.pml` checks 4 and 5 members, with up to two conditional writers and a restart, and catches six planted bugs. Its first
version failed, wrongly: it let a writer build on a record that no quorum held. My first design let any writer that saw the record on too few members
write it back. That undoes a write that is being acknowledged, which the planted bug `PASS_FENCES_UNDECIDED` shows.

**The campaign** has a third part, `races`: several writers per key, and a gateway with a slow, lossy link that stops. Seeds 1-10 all fail
without the fence. Its first version passed without it, because few of the slow writes reached their commit.

**Cost.** That lookup asks 9 members and waits for 7, instead of 5. A member keeps a fence for `write_timeout`, in at most 32 MiB.
Two cases answer 503 where a write used to be acknowledged unsafely:

- A member restarts or is replaced during the ballot, and an earlier PUT overtakes the write.
- An interrupted PUT that a conditional write has passed is on members that answer, and those and the silent ones are three or more.
  The silent ones might have its repetition. This ends with their return or replacement, or with a plain write.
  An independent check showed it on real processes with two nodes down, for 57 s; [921](921-abandoned-record-with-two-members-down.md) has the fix.

Nodes of 0.5.0 set no fence, so the guarantee holds once all nodes and gateways are upgraded.
