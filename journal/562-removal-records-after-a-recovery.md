# A recovery deleted a live tenant's objects, or forgot a removal

## How it showed
The independent check of 0.5.0's operator tools recovered with a backup from an abandoned history, in which the id 2 was removed. The live
tenant with that id lost all 20 objects. Entry 222 admits the opposite: without a backup, a removal under way was forgotten.

## Cause
The recovery took the records of removals from a snapshot and the table from the nodes, and never compared them. It did the same with quotas.

## Fix
It ignores the snapshots' records. If a majority of every group confirms the table, each id that the table has assigned and no longer has
gets a record. Otherwise nothing is deleted, and the ids that may have objects go to `recovered-N`. Terms are kept only where the snapshot has the same
name for the id. The leader also drops a record whose id is in the table, which an earlier recovery may have left.

Dropping only the records of live ids would have stopped the loss, but kept the leak. Records in the nodes' table would change a stored format.

## Cost
After a recovery the leader lists the keys of every id that was ever removed. That also deletes the unreachable data of tenants that 0.3.0 removed.

## Tests
`RollbackTest.RemovalInTheBackupOfAnAbandonedHistoryDeletesNothing` and `RemovalContinuesAfterARecoveryWithoutABackup` fail without the fix.
