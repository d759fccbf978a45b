# A recovery on a copy of the cluster replaced the original's state

**Found by** the independent check of 0.6.0's tools for operators, on real processes.

**Symptom.** A recovery is rehearsed on a cold copy of the cluster. A later `recover` on the original gets the copy's backup, or finds one of its
volumes, and selects the copy's state against 11 or 12 nodes. The leader deleted all 20 objects of a live tenant, and a revoked key worked again.

**Cause.** A recovered history contains every lower version, so every node supported it. That is true only of nodes that its reservation has
stopped ([1230](1230-an-abandoned-recovery-won.md)).

**Fix.** `recover` first looks for recoveries whose reservation most of their apparent supporters lack, among them a majority of a group. Such a
history contains no earlier version, in either feed: an original with a recovery of its own can have the higher epoch and the lower tenant table.
The copy's volume then still passed as current, by its epoch and its count of writes, so the recovered map marks it as an older copy.

**Rejected.** Asking each node for the reservation: the four nodes that missed a real recovery would outvote the three that are left of it.
Accepting any higher reservation: an interrupted `recover` on the original leaves one. Counting volumes that the recovery had declared lost: five
that return would undo it.

**What failed.** The first version counted every node below the recovery. The independent check of that fix showed two regressions on real processes. Five
volumes from before a real recovery outvoted it, which revived a revoked key. After two interrupted recoveries, a third needed all nodes. A node now counts only
if its version is one that the recovery skipped, because only such a node has gone on without it.

The next check showed that this undid the fix for a copy that was ahead before its recovery, as after a second rehearsal. Versions cannot tell the two cases apart, but the
promise of two faults can: a real recovery keeps three of the five nodes that reserved it. With fewer, every earlier node counts against it. So restoring all but two volumes
to before a recovery restores their tenants and keys too.

**Cost.** One more download of a map, only if such nodes exist.

**Open.**
- Running nodes accept the copy's etcd without any `recover`. Starting ones no longer do ([1431](1431-nodes-accepted-the-etcd-of-a-copy.md)).
- If five members of a group are declared lost, no majority reserves the recovery. Their volumes can go on with the original etcd, and the next
  `recover` drops their changes. Requiring a majority would forbid the recovery from survivors, and a reservation on the new disks does not reach the
  old ones. Both histories have acknowledged changes, so they would have to merge.
- From reading: an original that is behind the copy gives no evidence against three of its volumes, or after an interrupted `recover` with its backup. Nor do nodes of 0.5.0, or nodes whose own interrupted recovery has reserved exactly the copy's versions.

**Tests.** `CopiedClusterTest.*` fail without the fix. `RollbackTest.RecoveryOutranks*` cover the real recoveries that resemble the case.
`KnownIssueCopiedCluster.*` and `KnownIssueRollback.*` show the first two open issues. The copy's volume in a recovered original is
[1430](1430-a-volume-of-a-copy-passed-as-current.md).
