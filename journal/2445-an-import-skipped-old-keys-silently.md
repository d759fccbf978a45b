# An import skipped old keys silently (J5)

**Found by** the independent check of the import fixes, as a lead. After `write_timeout`, or without `--latest`, an import restored no old key of an abandoned group, and exited with 0. An operator would then discard the only copy.

## Fix
The import counts the live keys for which the cluster has neither a record nor a tombstone. It prints that number, and fails if any is of a group that was abandoned since its write.
Elsewhere such keys are nearly always deleted ones, which every old volume has, so they are no error. An abandoned group's may be deleted ones too, and the command cannot tell.

## The keys are still not restored
That part of J5 stays open. Neither option was built.

| Option | What stands in the way |
|---|---|
| An abandoned group keeps its tombstones until the operator releases them ([2055](2055-what-no-import-or-restore-can-decide.md)) | It needs a new command, and a purge epoch for each group in merges, listings and conditional writes. |
| A flag that imports them all | It revives every key that was deleted since. The other stripes of the lost keys may also have been [collected](2442-an-abandonment-left-stripes-without-a-head.md) by then. |

## Test
`AbandonedKeyTest.IsCountedByAnImportThatSkipsIt`.
