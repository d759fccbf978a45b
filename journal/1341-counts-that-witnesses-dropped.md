# Snapshots passed because a witness's count was not stored, requested or used

The independent check of 0.6.0's storage found these on real processes. None gave a stale read. With the fixes, its scripts for the first three admit two snapshots as older copies, and the others wait.

| Trigger | Cause | Fix | Test that fails without it |
|---|---|---|---|
| Deletes without a leader, and full witnesses that restart | No count was stored below `min_free_space`. | Counts are stored down to 16 MiB, and once space is free again. They use a little of the reserve for records. | `WitnessTest.ThirdCopyWaitsIfTheWitnessesAreFull` |
| Snapshots from 0.5.0, a restart in the last minute, and a lost etcd | Such a store lists no processes, so only a count of the last process could expose it. | If it lacks the last process's map, a count of any process does. | `WitnessTest.ThirdCopyWithoutACount*` |
| The node is out, and its slots have moved | It asked the first group of the current map, or nobody. | It also asks that of its stored map. | `OtherMachineTest.SnapshotOfANodeThatIsOut*` |
| The nodes stop, and etcd is lost minutes later | Nobody gives the witnesses a stopped node's last count. | Open, and not attempted. The leader would have to send it. | `KnownIssueWitness.ThirdCopyWaitsIfEtcdFailedLongAfterTheNodes` |

A higher count of an earlier process proves nothing in general: after a rollback or a replacement, the current store has a lower one.
`WitnessTest.HigherCountFromBeforeARollbackLeavesNoStoreOutdated` guards that.

From the code, the second fix can misjudge one current store: that of a node which went back from 0.6.0 to 0.5.0 with an empty disk, and whose last process there ended between its registration
and its first stored map. It joins its groups anew, like an older copy.
