# Repeating a committed tenant change

The independent check of the admission and recovery fixes repeated a `tenant add` and a `tenant remove` that had failed as committed but not stored, as
the manual says. They failed with "already exists" and "does not exist", so no run confirmed that the nodes had the change.

The leader now remembers such additions and removals. An identical request that is still in effect waits for the nodes, and succeeds once. A new leader
has no such record, so both errors now also wait until a majority of every group has stored the table, and say so if it has not.

Making both commands idempotent lost, because a mistyped name would then pass for a revocation. Storing the record would change the log's format.

Test: `RollbackTest.TenantChangesThatTooFewNodesStoredCanBeRepeated`, which fails without the fix.
