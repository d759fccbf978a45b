# Four cases of a rollback with evidence (L2)

[1815](1815-the-cases-of-an-unnoticed-rollback.md) found them, and [2449](2449-attempts-at-rollbacks-with-evidence.md) left them without an attempt. 04704b61 builds three, and is reverted. All results are from the simulator.

## Fixed within one group: snapshots of different ages
If one snapshot has a confirmed record that most others lack, those were rolled back, and a silent member may have later writes. 1815 expected that this needs a durable mark, because the merge copies the record.
It does not: the merge fails before the copy, so every later merge finds the same evidence. The group now waits until its members that are down return or are declared lost, and logs that.

**Cost.** Such a group answers 503 where it resumed after 6 s, also if the silent members have nothing later. Two rollbacks never cause that, and neither do records from before a recovery that has accepted the restore.
`spec/rollback.pml` does not model this wait. Seeds 1-120 of `--part volumes` pass.

**Test.** `LaterSnapshotTest.*` fails without the fix.

**What remains.** The expected failure has its evidence in another group. A node would have to compare all its groups before it votes in any, which was not built.

## Two attempts that failed
Each made its test of `KnownIssueRollbackEvidence` pass.

| Attempt | What it broke |
|---|---|
| A gateway keeps the confirmed records that it reads, and commits them again like its writes. | A gateway that had only read a key undid a restore of the cluster, for a write that was a minute old. So J9 would reach every key that is being read, and leave a mix of two states. Each read also takes a lock and a copy. |
| Members that have resumed without another answer no lookup from its return until they have merged with it. | A restart of the cluster with one node down is ordinary. When that node returned and its peers could not reach it, all 15 reads of 15 s failed, with one faulty node. |

I first let the second one end with any merge. That left 106 stale reads, probably because the merge ended before the new process answered. A timeout would bring those back, after a pause of every group of that node.

## No attempt: members with only a shard
In the test, two members store their shards and stop, and the other seven are rolled back to before the write. Let instead the gateway's other messages be delayed, and all machines lose power.
Claims are only in memory, so every volume is the same in both runs. In the second, all nine members run and nothing is lost, so a read must return the old value.

This argument holds for the present write path, and has not been checked independently. A write that sent those two shards only after others were durable would leave real evidence, at the cost of a round trip.
