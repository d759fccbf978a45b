# What storage assumes of RocksDB and the kernel

## Problem
The value log of [44](044-large-values.md) had no review, and the RocksDB options were chosen from memory. Both were read
against RocksDB's source at v7.8.3, its later `HISTORY.md`, and fsync(2), fallocate(2) and lseek(2). No run cut the power
of a real device.

## Mismatches
| Assumption | What the source says | Fix |
|---|---|---|
| An iterator reports every read error. | Until 8.7 (pull requests 11782 and 11786), it drops an error in the first block of a level's later table, and omits the rest of that level. A member could so offer a part of its records as all of them. | Below |
| A punched hole is durable with the next sync of the log. | fsync(2) covers one file. After a power loss the blocks could return with no entry left to free them. | An entry stays until its segment is synced. Syncs start at 4,096 entries, with the segment that has most; one per group would add a sync to most erasures. |
| A failed release can wait for a restart. | One `EMFILE` or `ENOSPC` leaked a value for the life of the process. | Later groups repeat it. |
| Uncommitted segments have consecutive numbers. | After a point-in-time recovery, or a failed `open`, they have gaps, and those after a gap stayed. | A start lists the directory. |
| RocksDB makes its directory durable. | It syncs the directory's contents, not its entry in the parent. | Each created directory's parent is synced. Seen with `strace`; no test can observe it. |

None of the last four could damage an acknowledged value in the log. The last could lose a new node's whole directory.

### The dropped read error
The faulty code handles range tombstones, and runs even if there are none. Compactions of 7.8 do not use it.
`ScanReportsADamagedFirstBlockOfALaterTable` fails without the fix: the scan reports no data loss.

| Option | Result |
|---|---|
| A newer RocksDB | Debian 12 has none. |
| Never use `DeleteRange` | Erasing a failed disk would have to read the tables that are damaged. |
| Scan twice, once without tombstones | Twice the CPU for every listing and catch-up. |
| `ignore_range_deletions` in the key spaces that never have tombstones | Chosen, for records, the key index and extents. A range erasure there fails. |

The shard catalog and the quota claims keep the fault. An omitted catalog entry makes a shard look absent, so it is rebuilt
or not collected. Omitted claims can let a tenant pass its limit until they are written again.

## Assumptions that hold
| Assumption | Source |
|---|---|
| A synced write also syncs the directory entry of a new log. | `db_impl_write.cc`, `need_log_dir_sync` |
| Both column families commit atomically. A family that is ahead of a damaged log fails the open. | `db_impl_open.cc` |
| What a killed process wrote but did not sync is flushed at the next open, before any hole depends on it. | The same; `avoid_flush_during_recovery` is false. |
| No write succeeds after a failed one. | Not by RocksDB: `error_handler.cc` resumes after `ENOSPC` whatever `max_bgerror_resume_count` is. `RocksStorage` keeps the first error itself. |
| A damaged log is survivable. | The default, `kPointInTimeRecovery`, silently drops what follows the damage. A restarted member catches up before it votes, and an extent whose hole was punched fails its checksum. A stricter mode would also refuse a torn last write. |
| A value and its segment's name are durable before its extent, and an erasure before its hole. | The order of calls in `LargeValues` and `ValueLog` |
| A failed append or sync harms no earlier value. | Values share no 4 KiB block, the batch is not committed, and a start truncates the segment and never appends to it. |
| The replacement of `crc32c::Extend` is equivalent. | `util/crc32c.h` has the same signature, and a test compares the results. A new test shows with guard pages that ISA-L reads nothing outside its input. |

## Left as it is
- fallocate(2) only zeroes a partial block. With blocks over 4 KiB, space leaks; the manual now states the limit.
- A segment counts as empty if it has no data blocks. A copy that turns zeros into holes could make a segment of all-zero
  values look so. Shards end with a checksum, so that needs a checksum of 0.
- A node whose file system fills up accepts no write, not even an erasure, until it restarts. `min_free_space` is the guard.
