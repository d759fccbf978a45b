# Scans of the index held the event loop

Cases review-1 and volumes-13, and the row J23. The review of 0.7.0 and the independent check of volumes each found the first.

## How it showed
After `tierq disk replace`, the node answered nothing for 1.4 µs per shard of the old disk: 12 s with 10 million. With an uncached index, it also waited for the device in each page of an audit, a scrub, an inventory, a merge or a listing.

## Cause
A replacement erases the disk's catalog by range. Our scans [ignore range tombstones](151-scan-errors.md) and confirm each key by a get, because RocksDB 7.8 can drop a read error otherwise. So a page of 64 entries stepped over the whole old catalog.
Callers bounded their results, not their work, and the simulator's index takes no time.

## Options
| Option | Result |
|---|---|
| Skip the covered keys with an iterator that applies tombstones | Not built. It is the iterator that drops errors, so a scrub could skip live shards. |
| Compact the range before the disk reopens | Not built. A crash in between, a full volume or a store of 0.7.0 leaves the covered keys. |
| Return a resume key from every scan | Not built. Each caller would need a second kind of cursor, and uncached pages would still block. |
| Try the page without blocking, and otherwise read it on a worker | Chosen. One rule covers the cache, deletion markers and covered keys. |

## Fix
`Storage::read_range` gives up on the event loop at an uncached block, after 256 covered keys or at 1,024 deletion markers in a row, and then uses a worker. Its result can be slightly old. That is safe for the catalog, the dirty-key queue and the segment checks, whose readers decide from current state.
It is not safe for records: the check of an old record could clear a missing shard of the new one. So pages of records are prefetched, together with their shards' entries, and then read again.

The prefetch of single keys used to probe only the first six. It now probes all, because the row cache makes the following get nearly free.

## Checks of the whole kind
- A real process logs each pass over 50 ms, with its CPU time.
- The simulator aborts when the scans of one pass visit over 16,384 keys. `tierq bench` turns that off.
  Its first run found one more place, in seed 9 of the campaign's `splits`: the inventory went through all groups of a single page without a pause. It now yields after four.
- A simulated index can evict its cache, and counts the reads that would then block.

## Cost
An audit and an inventory decode each page of records twice. Not measured.

## A second round
`test_the_status_names_a_hung_device_with_an_uncached_index` hangs the index's device under load. The status can name the device only while the event loop runs, so each failure's stack showed one more blocking read:
the sweep's search for ended memberships, and then the digest of a merge's recent keys. With those two and the following it passed in five of five runs, and is now an ordinary test.

- A shard's write and its erasure prefetch its entry. The search for older shards and that of a shared block use `read_range`.
- Both ends of a merge prefetch its keys, a purge its records, and a start its change journal.
- A start without valid counters, as after a missed split, counts in steps of 1,024 records before it serves. It sends heartbeats meanwhile, so a long count no longer takes it out.

That count stores counters of the current format, from which the auditor would have concluded that no audit of the listing index is due. So the count requests that audit first.

volumes-13 then failed again, with one pass of 0.1 s, which the new log line placed at the start of the services. The change journal, added meanwhile, loads 16,000 entries, and the get that confirms each took nine tenths of that time.
Its entries are only hints, so its scans now omit the get, and may see entries that were already truncated.

## Measured
One run of `benchmarks/data_scale/procedures.py` with 3.9 million records, before the second round. Ten real nodes with about 10 million cached keys each shared four cores of a loaded machine.
It ran a start, writes, listings, a backup, a node's restart, a disk's replacement, the drains of a disk and of a node, the addition of 12 nodes, and the replacement of a volume.
No logged pass had over 11 ms of CPU time, and the one with the most CPU time in a step took at most 88 ms. Each step lasted 30 s, so the rebalancing did not end. Recovery, import and upgrade were not run.

In review-1, with 4 million shards, the longest time between two replies is 0.06 s, as in its control.

## Left open
- The check of a shard after a commit or in a verifying lookup reads one key, and a start reads its small tables. `KnownIssueEventLoopWork.*` shows the lookup.
- A running node that missed the preparation of a split counts all records in one event. It cannot simply restart: until it does, its services would work on a map whose groups they do not have.

## Tests
`RocksStorageTest.AWorkerStepsOverManyErasedKeys`, `EventLoopWorkTest.*`, `ShardStoreTest.EmptySegmentIsFoundByAWorker*`, `SimStorageTest.AbortsIfOnePass*`, and on real processes `test_a_node_serves_while_a_disk_with_many_shards_is_replaced`.
