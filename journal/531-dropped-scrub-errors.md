# The scrub and the audit dropped errors

## Problem
The independent check of 0.5.0's disks flipped a bit in the ext4 inode of a segment on two nodes. Five scrubs reported
nothing, the status stayed healthy, and two further losses made 47 to 76 of 250 objects unreadable. The check of its storage
showed the same with a missing blob file.

## Cause
Only `EIO` and a wrong checksum counted as a loss, because the reaction was an erasure. ext4 returned `EBADMSG`, which became
`kUnavailable`, and the scrubber looked at no status but busy. Reading on showed three more places: a shard that only the
catalog had (`kNotFound`), a read that expired in the disk's queue, and the audit, which went on to the next group after a
failed merge or scan.

## Fix
A [suspect mark](530-suspect-shards.md) destroys nothing, so every failed read of a listed shard sets one, and no list of error
numbers has to be complete. The scrubber repeats an expired read. The audit tries a group 12 times, 5 s apart, and fails
the disk if its own records are still unreadable. `EBADMSG` and `EUCLEAN` on a record fail the disk at once, as `EIO` does.

Adding those two numbers alone lost: `EACCES`, `ENOENT` of a blob file and the next file system's choice would have remained.

## Cost
A node without free descriptors rewrites the shards that it failed to read meanwhile.

## Tests
`SuspectShardTest.ScrubReportsAReadErrorThatIsNotDataLoss`, `ScrubRestoresAShardThatOnlyTheCatalogHas` and
`AuditFailsADiskWhoseRecordsStayUnreadable` fail without the fix.
