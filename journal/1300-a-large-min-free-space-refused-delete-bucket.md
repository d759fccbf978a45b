# A large `min_free_space` refused DeleteBucket on volumes with space

**Found by** the independent check of 0.6.0, on real processes.

**How it showed.** With `min_free_space = "2GiB"` and 900 MiB free on every node, DeleteBucket of an empty bucket got 507.

**Cause.** A full node accepted the one-byte mark of DeleteBucket down to half of the setting. [1041](1041-a-large-min-free-space-refused-records.md)
limited that reserve to 128 MiB for records, and missed this second copy of the rule.

**Fix.** Both use `DiskArray::get_reserve_bytes`. The other two uses of the setting, for shards and for free slots, need its whole value.

**Test.** `LargeMinFreeSpaceTest.BucketIsDeletedBelowHalfOfMinFreeSpace`, which failed before.
