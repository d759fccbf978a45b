# The scrub read the index's shards from the caches

**Found by** the fix of [2023](2023-the-scrub-reads-the-device.md), as its limit. Until an upgrade from 0.6.0 is finalized, shards are values of RocksDB, and the scrub verified their cached copies.

## Fix
RocksDB has direct reads only for a whole database. So each disk's pass first evicts the files that may hold its shards, and the block cache. Whatever is cached afterwards has come from the device during that pass, which is what the verification age claims.
2023 rejected the eviction of ranges, because the kernel keeps a large folio that a range covers only in part. This evicts whole files. A value that is still in the write buffer is not read from the device.

**Cost.** Such a node's cache of shards is cold after the start of each scrub. A node whose shards are all in logs evicts nothing.

**Tests.** `ScrubberTest.FindsDamageOfAShardInTheIndex*` fails without the call. `LargeValuesTest.AnEvictedValue*` counts the blocks that the real storage reads. No real device was damaged.
That test failed in 30 of 400 runs on a loaded machine. `mincore` showed the cause: a compaction after the opening read and wrote the table during the eviction. The test now repeats the eviction until that has ended.
