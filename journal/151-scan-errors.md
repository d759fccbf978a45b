# Scans that report every error

## Problem
[101](101-storage-assumptions.md) left a fault of RocksDB 7.8 in the scans of the shard catalog and of the quota claims: an
iterator that applies range tombstones drops a read error in a later table's first block, and omits the rest of that level. An
arbiter could offer a part of its claims as all of them, and a scrub could skip shards.

## Options
| Option | Result |
|---|---|
| Erase by points only | Not built. Stores of 0.2.0 hold range tombstones, so they would need a migration, and a wipe would have to read the damaged tables. |
| Two iterators in lockstep, with and without tombstones | Not built. A key that only one yields still needs a get, because a transient error may hit only the other. |
| Iterate without tombstones, and confirm each key by a get | Chosen. A get applies tombstones and reports errors, and the format is unchanged. |

The get is skipped in the key spaces that are never erased by range, so merges and listings cost what they did. Sweeps, scrubs
and the collector's searches pay it; that cost was not measured. After a wipe, which only a test cluster does, a scan steps over
the dead keys until a compaction drops them.

The first version gave the iterator's options to the get, which then ignored the tombstones too. Three tests failed.

## Callers
| Caller | Before | Now |
|---|---|---|
| Claim log | An error means that no table is stored. | The same |
| Scrubber | Any error ended the disk's pass, which counted as complete for a week. | Damage fails the disk. Another error is retried every second. |
| Sweeper | Any error ended the disk's sweep silently. | Damage fails the disk. Another error waits for the next sweep. |
| Collector | An error drops the release. | The same, since a sweep finds the shards or the damage. |
