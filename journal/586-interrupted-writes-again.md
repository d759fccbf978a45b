# Three more ways for an interrupted write to undo a later one

**Found by** the independent check of [the first fix](575-interrupted-write-outranks-later-ones.md), by reading the change, and
shown on real processes. The fault campaign found the second one too ([617](617-commit-repeated-after-its-client-had-gone.md)).
Since a completion had become a conditional write, the first two now also undid multipart uploads, which 0.5.0 kept.

| How it showed | Cause | Fix |
|---|---|---|
| The holder's links came back one by one, or all nodes restarted except two. Its record spread over acknowledged conditional writes. | Without a quorum of other answers, reads and merges fell back to the highest record. I had treated "cannot tell" as "must be kept". | They wait. A merge takes the highest record only once every silent member is lost. Five sources without the record suffice in any state. |
| A crashed gateway's kernel delivered the commit seconds later, to all members. | I had thought only of records that exist already. | A member whose conditional write has a higher version refuses the commit, and names that version. A running writer repeats the commit with it; a dead one cannot. |
| A plain retry lost against the crashed write. | A conditional write's version released the claim, and an older plain write then lowered the stored version. | Only a plain write's version releases claims. |

[575](575-interrupted-write-outranks-later-ones.md) rejected a fence because a partial one blocks the key. This one only tests
whether the writer is alive: the writer and every write-back can pass it, so linearizability does not depend on it.

Five sources without a record prove that it was never acknowledged, even with two rollbacks. They do not prove that no read
returned it, which `register.pml` demands. For that, [the marks](576-returned-value-undone-by-salvage.md) would have to be
lost, and two of its holders silent while another is rolled back. The alternative was that a group with two nodes down could not
restart.

**What remains.** A late commit that arrives between a conditional write's lookup and its commit replaces it. So does one
on three or more members that all answer that lookup too late. Both histories are linearizable. Neither has been shown.

**Cost.** One more round for a plain write that a conditional one has passed.

**Tests.** `InterruptedWriteTest.HolderThatReachesFourMembers...`, `RestartWithoutTwoMembers...`, `CommitThatArrivesAfter...`
and `ItsClaimOutlasts...`, which all failed before; `RunningWriteReplaces...` guards the live writer. The check's scripts hold.

**A second check** of this fix found two more bugs in it: [589](589-repeated-commits.md).
