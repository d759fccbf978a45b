# Nodes accepted the etcd of a recovered copy of the cluster

**Found by** the independent check of [1350](1350-an-unreserved-recovery-won.md).

**Symptom.** A recovery is rehearsed on a copy of the cluster, and the original goes on. It later starts with the copy's etcd. No rollback is
detected, and `recover` finds nothing to do. On real processes, a tenant's current key got 403 and the revoked one 503, because seven of nine nodes waited as
older copies. Only the objects of a tenant id that the copy had not assigned revealed the rollback.

**Cause.** A recovered state contains every lower version. `recover` tests that claim against the nodes, but the leader did not.

**Fix.** A real recovery starts a million above the versions of a majority of every group. So a node with a version in that gap, and without the
reservation, is one of a minority, or the recovery was made elsewhere. The leader does not register such a node until three others have confirmed the
state, because the node would overwrite its copy. If such nodes are a majority of a group first, it records a rollback, and `recover` selects their state.

**What failed.** The first version compared only the map's epoch. An original that has changed only its tenants has none in the gap.
Without the two exceptions, for stores that were declared lost and for a lineage that may be trimmed, the tests of those real cases stop the cluster.

**Cost.** A node that has missed a real recovery and has a newer version than the recovery found waits for three other nodes. With four such nodes
and two others, a group cannot catch up anyway. No other node waits, and no format or message changes.

**Open.**
- Nodes that run when the controllers get the copy's etcd store its feeds at once. Followers serve the feeds too, so every controller would have to withhold
  them after each election until nodes have reported, and a new node needs the map before it reports. That would delay normal starts, and was not built.
- From reading: there is no evidence if the copy was ahead in both feeds before its recovery, if its lineage has 256 terms, or if three nodes without a skipped
  version report first.

**Tests.** `CopiedClusterTest.EtcdOfTheCopy*` fail without the fix. `CurrentVolumeTest.NodesThatMissed*` and `*AreNoRollback` cover the real recoveries.
`KnownIssueCopiedCluster.Etcd*` shows the running nodes. On real processes, the case now ends with the original's keys. A recovery under 0.5.0 that a
node missed, a rolling upgrade, a full restart and another recovery ended with a healthy cluster and no older copy.
