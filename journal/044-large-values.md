# Large shards outside RocksDB

## Problem
A 512 KiB PUT cost 15 ms of CPU, more than MinIO's 10. In its profile RocksDB's library had 30% of the samples, nearly
all in one loop, and its flush and compaction threads together 34%.

- Debian's RocksDB 7.8.3 contains no CRC32 instruction, which confirms the guess of [31](031-rocksdb.md). A shard was
  checksummed by table lookup for the log, again for its blob file, and again at each read.
- A shard was copied into a batch, the log, a memtable and a blob file.
- Blob collection moves every blob that a compaction meets in the oldest quarter of the files, garbage or not.
- An erased blob is noticed only by a compaction, so a node that refuses writes for lack of space could free little by
  deleting. The last two are from RocksDB's documented behaviour, and were not measured apart.

## Options
| Option | Result |
|---|---|
| Define `rocksdb::crc32c::Extend` in the program, with ISA-L | Kept, for values under 16 KiB and old stores. The linker redirects the library's calls. A test compares both functions. |
| Switch blob collection on only above a garbage ratio | Not built. It keeps both writes and the late freeing. |
| A file per shard | Not built. It needs an inode, and a sync of file and directory, per shard. |
| Append-only segments, with holes for erased values | Chosen. One write, one more sync per group, and no collection. |

## Measurements
Real processes, nine nodes on tmpfs, disk model off, real sizes, `benchmarks/s3/compare.sh`. CPU of all processes per
512 KiB request, in ms. Each row adds one change.

| | PUT, idle machine, one run | GET, the same | PUT, load average 150, alternating | GET, the same |
|---|---|---|---|---|
| 0.1.0 | 15.5 | 2.37 | 11.0, 12.8, 9.6 | 2.20, 2.88, 2.08 |
| Hardware CRC | 12.6 | 1.61 | 11.0, 9.8, 8.8 | 2.38, 2.45, 1.83 |
| Value log | 7.0 | 1.66 | 5.7, 8.6, 6.2 | 2.65, 2.19, 1.81 |

The CRC gains 0-23% of a PUT, and the log another 13-48%. The log gains nothing for GETs, and under load the
CRC's gain for GETs is lost in the noise. No run was on a device with a real sync cost.

## Details that took thought
- The key keeps an empty placeholder, so scans need no merge. The extent lives in a second column family, which also makes
  0.1.0 refuse the store. It would otherwise take every placeholder for a truncated shard and erase it.
- An overwrite or erasure must look up the old extent. One flag per first key byte spares that to key spaces, and to
  stores, without large values.
- A hole punched under a running read would look like corruption, so the writer waits for that read.
- An erasure records the extent in the same batch, and a restart repeats the punch. Extents are never reused, so that is
  harmless.
