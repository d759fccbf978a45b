# A restoration lost settings, and a newer backup did not bring them back

## How it showed
In the independent checks of 0.5.0, a restoration that lost only `repair set` and `rebalance pause` went unnoticed. After one that was noticed,
`recover --backup` kept the restored quotas, not the backup's newer ones.

## Cause
Settings advanced neither feed, and the recovery ranked snapshots by the map's epoch, which restored controllers advance themselves.

## Fix
An operator's change of a setting adds an empty version to the tenant table. The recovery takes the settings from the snapshot whose table is the newest
ancestor of the recovered one. A counter of log entries would be advanced by restored controllers too.

While the state is unconfirmed, a setting is committed without such a version: `repair set` must work during a large outage, and must not fork the table.

## Tests
`RollbackTest.LossOfASettingIsDetectedAndTheNewerBackupSuppliesIt` and `BackupWithNewerQuotasOutranksARestoredStateWithAHigherEpoch` fail without the fix.
