# The row cache

## The problem
Every shard read cost a `Get` of its catalog entry, and every record that was not in `RecordCache` cost two, because `is_cached` threw its result away.
In a profile of 0.7.0's storage (10 real nodes at size scale 256), `DB::Get` had 13.6% of a node's CPU time. [1711](1711-design-of-the-index-journal.md) had a design.

## What was built, and where it differs from the design
| Question | Options | Choice |
|---|---|---|
| Where do rows live? | One allocation per row, as designed; a circular log | The log. Nothing allocates or evicts, and the bound on memory is exact. A row that is hit in the last quarter of its lifetime is appended again: 20 hot rows beside a stream of cold ones miss under 100 times instead of 1,440. |
| How does a range erasure drop rows? | A generation in each row, as designed; a lowest valid position for each key space | The position, which the log gives for free. Growing the capacity uses it too. |
| When does a write drop a row? | At its callback; when its group starts | At the start, and the bucket takes no row until the commit has ended. RocksDB shows a batch before its callback runs. With the first option, a scan could show the new value and a later `get` the old one. |
| Which writes fill it? | All; none; the catalog's | The catalog's. The commit, the first read and the erasure all ask for that entry. `RecordCache` has the written records already. |
| How large? | Fixed; following the tables | It doubles with the tables, up to three quarters of `index_memory`. A fixed log would fill with erased keys and look like a leak, as the block cache once did ([150](150-soak-growth.md)). |
| Replace `RecordCache` too? | | No. That holds 264,000 records outside `index_memory`, whose default without `[[disk]]` is 8 MiB, and the simulator needs a cache without a random hash seed. |

A second step, db7f961c, added `Storage::find_cached_value`. A read whose entry and bytes are both in memory no longer passes a callback through three storages.

## Tests
`RowCacheModelTest` compares every hit with a map, through groups that become visible at any moment, fail in part, erase ranges and grow the cache. `CachedRowsTest` does so against RocksDB's scans,
with blocked and failing syncs and a read that waits for the device. A full volume is a failed commit to the cache. Without the mark on the bucket, seven of these tests fail.

The gains are in [2364](2364-what-a-node-costs-now.md).
