# Two recoveries produced one epoch

**Found by** the independent check of 5ebfb53's operator's tools, in a random campaign, and repeated twice.

**Symptom.** etcd is restored again directly after a `recover`. The next `recover` succeeds, and the cluster stops within a second. A
third one restores service. No data was lost. With 3 s between the two, ten attempts held.

**Cause.** `Recovery::get_next_version` added a constant to the nodes' maximum, which changes only once they have registered again. A
gateway that had seen the first result then reported a conflict. The tenant table's version repeated in the same way.

**Fix.** Before the commit, a majority of every group stores a reservation of both versions, and a recovery skips all reservations that it finds.
A controller's attempts share one until it proposes a state, since a client that retries would otherwise use up the 32-bit epochs.

| Option that lost | Why |
|---|---|
| Reply only once the nodes have stored the result, as this entry first proposed | etcd can be restored before the reply. The client then repeats its request, and gets the same epoch. |
| Skip the versions that the leader has heard of | A paused gateway reports its own later. |

**Cost.** One round and one synced write per node, a message type and a key. Nodes of 0.5.0 store no reservation, and are not asked to.

**Tests.** `RollbackTest.RecoveryDirectlyAfterAnother*`, `RecoverySkipsTheVersions*` and `RecoveryWaitsUntilAMajority*` fail without the fix, and so does
`test_a_recovery_directly_after_another_resumes_service` on real processes.
