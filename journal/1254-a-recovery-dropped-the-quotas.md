# A recovery dropped the quotas

**Found by** the independent check of 89bd61c8, on real processes.

**How it showed.** After `tierq recover` without a backup, a tenant that had been refused at its quota could write again. With an older backup, the quotas had their earlier values.
The command reported success.

**Cause.** [1242](1242-the-nodes-had-no-quotas.md) gave the nodes the quotas. The recovery downloaded them with the tenant table, and discarded them.

**Fix.** Each tenant gets the quota of the copy of the table that supplied the tenant. That also covers tables that are merged after they have diverged.

Always preferring the nodes would be wrong in a rolling upgrade: a leader of 0.5.0 advances the table without the attachment, which then is outdated. So etcd or a backup
still wins if it is of the same history, and at least as new as the attachment. It also supplies the quotas if only nodes of 0.5.0 have the newest table.

The first version asked the node with the lowest id. The independent check of that fix lost the quotas with only node 0 on 0.5.0, so newer nodes now come first.
The simulator has no nodes of 0.5.0: that case was rerun on real processes, and has no test.

**Tests.** `RollbackTest.RecoveryWithoutABackupKeepsTheQuotas`, `.RecoveryKeepsTheChangesOfQuotasSinceItsBackup` and, on real processes, `test_a_recovery_keeps_the_quotas` failed without the fix.
