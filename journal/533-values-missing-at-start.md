# A start trusted extents whose values were gone

## Problem
The independent check of 0.5.0's disks showed two ways to a healthy status with missing shards. A directory that was copied
while its node ran had a segment shorter than its extents. And after a flipped bit in the log, RocksDB recovered a state
whose values had been erased and punched since. Only a read or the scrub, a week later, noticed either.

## Cause
Nothing compared the extents with the files. The start even extended a short segment with zeros, by `ftruncate`.

## Fix
Two cheap tests decide whether a start compares every extent with its file:
- Each segment has a summary in the database, with the size that its file must have. That costs one `stat` per segment.
- Before a hole is punched, the number of the erasing batch is synced to `RELEASED`. A database with a lower number was rolled back
  past that erasure. A store of an earlier format has no such file, so its first start is checked too.

An extent that overlaps a hole or the end of its file is read, since it may hold zeros. If that fails, its key is stored under `X`.
The node turns these keys into [suspect marks](530-suspect-shards.md) before its first merge, so no group is complete earlier. It
also starts a scrub, which is what finds holes that a copy has filled with zeros.

| Option | Why not |
|---|---|
| Compare every extent at every start | The time of a restart would grow with the number of shards. |
| Only start a scrub | The status would be wrong until it ends, or else degraded for days. |
| Refuse the start | A whole node would be rebuilt for a few shards. |
| Compare a segment's allocated blocks with its live bytes | Unfinished releases hide a hole, and compression imitates one. |

## Cost
A group that erases large values has one more `fdatasync`, and one that changes a segment one more put. The first start after
the upgrade reads all extents, and is followed by a scrub.

## Tests
`DamagedStoreTest.ReportsTheValuesBeyondTheEndOfASegmentOnce`, `ReportsTheValuesOfAnAbsentSegmentAndReadsThemWhenItReturns`,
`ReportsAnErasedValueThatADamagedLogBringsBack`, `SuspectShardTest.NodeIsNotCompleteBeforeTheShardsThatItsStorageReportsAreRebuilt`
and `DamageReportStartsAScrubThatSurvivesARestart` fail without the fix. `Upgrade.OpensStoreOfVersion050` opens a cluster that 0.5.0 wrote.
