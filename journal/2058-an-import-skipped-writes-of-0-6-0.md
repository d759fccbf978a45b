# `import --latest` skipped the writes of 0.6.0 (fixcore-3)

**Found by** the independent check of [2001](2001-an-import-committed-an-interrupted-write.md), which caused it. After the import of all nine last volumes, 30 of 30 keys had the value from before an acknowledged overwrite.

## Cause
2001 took every unconfirmed record of a finalized volume for an interrupted write. But a finalization confirms none of the records that 0.6.0 wrote.

## Options
The report suggested storing the epoch of the finalization. A cluster that 0.7.0 has finalized no longer knows it, so the import uses what the volume has:

| Evidence | Covers |
|---|---|
| The record is from before the volume's `tombstone_epoch`, in its last membership. Every member has had it, so it was not abandoned. | All but the last one or two `write_timeout`s |
| The record is older than every confirmed record of the volume. | A recent upgrade |

Our first guess for the second row was the last map in format 3 of the volume's journal. The test showed that a small cluster's journal holds only the last map.

## What remains
A recent record of 0.6.0 is still skipped if the volume has a confirmed one of that epoch or an earlier one, as while both releases ran. The output does not count such records.
An interrupted write that is older than every confirmed record of its volume is imported, as in 0.7.0. The import may scan the records once more.

## Test
`EarlierReleaseImportTest.*`.
