# The status stayed healthy after a segment was deleted

## How it showed
The independent check of 0.5.0's disks deleted a segment under a running node (journal 535). Only a read, the scrub or a restart noticed.

## Cause
The files were compared with their summaries only at the start.

## Fix
The probe that a node sends its storage each second now also checks the next 256 segments. If one is missing or short, the node reopens its storage, which
reports the lost shards as at any start. Reporting them in place would have been a second implementation of that, on the writer's thread.

## Cost
Up to 256 `fstatat` a second, so a pass takes 16 s for each TiB. The node is away while it compares its extents. Damage that keeps a file's size still needs a read.

## Tests
`DamagedStoreTest.CheckFindsASegment*` and `test_a_running_node_rebuilds_a_deleted_segment_that_nothing_reads` fail without the fix.
