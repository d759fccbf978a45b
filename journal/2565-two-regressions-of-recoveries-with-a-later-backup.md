# Two regressions of recoveries with a later backup (tools-2, tools-3)

**Found by** the independent check of the operator's tools on 0.8.0. Both came from the fixes for a backup that is newer than the volumes.

## The backup's tenants were ignored (tools-3)
After the manual's restore of a whole cluster, revoked keys worked again, and later tenants were gone.

A snapshot's table counted only if the selected map contained the snapshot's map, which keeps out the backup of a copy of the cluster. Once the nodes' older map was preferred, a backup that *descends* from it failed that test too.
The tests had no epoch between the snapshots and the backup. Now only a map that has diverged excludes a table. A lineage that no longer reaches back to the nodes' epoch counts as a descendant, as it did when the highest epoch won.

The cause had been noticed during the [work on newer snapshots of etcd](2563-a-snapshot-of-etcd-newer-than-the-volumes.md), and was wrongly put aside: the test of a copy's backup seemed to require it. That copy's map has in fact diverged.

## A backup of an idle leader disabled every bucket's configuration (tools-2)
A leader advances the epoch while all nodes are down. A backup from that time was later than every volume, so the recovery took the volumes for restored, and disabled all ACLs, CORS rules and lifecycle rules, with only a line in a log.

Refusing such a backup was rejected, since it is valid, and an outage is when an operator wants one. The first fix compared the last epoch in which every group has *served*, which [was too little](2573-four-holes-in-the-fixes-of-restores-and-rollouts.md). The backup now has the epoch that each node has stored.
`recover` prints when it disables the configurations.

## Tests
`NewerBackupTest.KeepsTheLaterKeysAndTenantsOfABackupWithALaterMap`, `RollbackTest.EpochsOfABackupThatNoNodeHasStoredShowNoRestore`.
