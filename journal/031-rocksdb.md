# RocksDB under a node

Figures are from `build/bin/real_runtime_benchmark` with Debian's RocksDB 7.8.3, on a busy 32-core virtual machine.

## Problem

Every read probes up to nine nodes, and each probe is a point get of a record and of a catalog entry on the event loop.
Writes must be synced without stalling that loop, and 1,000 nodes must fit in 50 MiB each.

## Gets

Bloom filters, a hash index in the data blocks and a memtable bloom filter were set from the start, and were not
measured one by one. A hit in the memtable still cost over 2 µs, and the profile showed the skip list's search and its
comparator. A hash memtable would break ordered scans, and RocksDB's row cache sits below the memtable. So a
direct-mapped cache of 16,384 small values and absent keys went in front, and the block cache shrank from 12 to 8 MiB.

µs per get, Zipf keys, 100 B values, tmpfs, three alternating runs:

| Store | without the cache | with it |
|---|---|---|
| 20,000 keys | 2.16, 3.51, 2.66 | 0.66, 0.62, 0.34 |
| 500,000 keys | 6.68, 8.64, 6.64 | 3.96, 4.87, 4.84 |
| 500,000 keys, absent key | 1.76, 2.02, 1.63 | 1.04, 0.93, 0.83 |

Invalidating at a write's callback would be wrong: a scan could show the new value and a later get the old one. A key
is instead uncached for the whole time that its group is being written.

Under the headline load this cache missed too often, and a record cache above the storage replaced it
([13](013-cpu-per-request.md)). Its last commit is the parent of "Cut CPU per request, and keep an overloaded gateway serving".

## Writes

One thread commits one group at a time, with `sync = true`. A group starts at the end of an event-loop pass, so the
writes of a pass share one wake-up and one sync. Single runs, with compactions included in the CPU time:

| Group | File system | Latency | CPU |
|---|---|---|---|
| 1 × 100 B | ext4 | 341 µs | 180 µs |
| 16 × 100 B | ext4 | 552 µs | 344 µs |
| 1 × 100 B | tmpfs | 116 µs | 96 µs |
| 1 × 87 kB | tmpfs | 657 µs | 1,169 µs |

A lone small write is mostly two thread wake-ups. After a failed write or sync the store fails every later write, and
RocksDB's automatic recovery is off, because a second sync can succeed without the data being on the disk.

## Large shards

Values from 2 KiB on went to blob files, so that compactions of the tables do not copy them. A get of 87 kB cost about
100 µs, under 1 GB/s. The profile's hottest addresses were one unnamed loop inside the library, guessed to be a software
CRC32C. [44](044-large-values.md) confirms that, and moves large shards out of RocksDB.
