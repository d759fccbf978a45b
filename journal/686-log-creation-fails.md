# Reopening aborted the node if a log could not be created

## Problem
The independent check of the storage fixes used up the inodes of a node's volume. The node aborted within a second of its next flush, in
an assertion of `~ColumnFamilySet`. 0.5.0 had stayed up with failed disks.

## Cause
With `atomic_flush`, `DBImpl::ScheduleFlushes` of RocksDB 7.8.3 takes a reference to both column families, and leaves its loop when the first
cannot get a new log. The second reference is never released, so the database cannot be closed. Entry 534 had noted this risk without trying it.
The node closed it at once, because it looked only at the free bytes. Without the assertion it would have exited, since a failed reopening was fatal.

## Fix
`LogCreationGuard` reports a failed creation of a log at the first append to it. RocksDB then takes the same path as on a volume without free
blocks, whatever the error was. A volume with fewer than 16 free inodes counts as having no free bytes, so the node refuses new shards and waits.
A reopening that still finds no space is repeated each second; the node is down meanwhile.

| Option | Why not |
|---|---|
| Never close such a database | It keeps its lock, memory and descriptors. |
| Flush before RocksDB does | Nothing guarantees that this comes first. |
| Only count the inodes | A stop would still abort, and so would any other error at that place. |

## Tests
`DamagedStoreTest.ClosesAndKeepsEveryCommitIfALogCannotBeCreated` aborts without the fix. `OpeningReportsALackOfSpaceAndKeepsEveryCommit` and
`StorageReopenerTest.RetriesAReopeningThatFindsNoSpace` fail without it. Only the check's script covers the count of inodes.
