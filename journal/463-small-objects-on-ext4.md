# Small objects on ext4

## Problem

On ext4, small PUTs and GETs were 25-33% slower than with 0.3.0 in one pair of runs ([322](322-small-shards-in-the-value-log.md)).
The suspects were a second sync and the hops to a reader thread.

All figures are from real processes at size scale 1: objects of 4 KiB, 32 connections, one gateway thread, and nine nodes on one
virtual device with ext4 without a journal. The machine was busy, so the builds alternated as in
[461](461-cpu-from-disk-to-client.md#method). Each column is one series, with medians of 7 or 12 phases.

## PUTs

| Requests per second | A | B | C | D | Bytes written |
|---|---|---|---|---|---|
| 0.3.0 | 2,207 | 2,235 | 2,322 | 1,994 | 26x |
| 0.4.0 | 1,621 | | | | 9.2-9.6x |
| **Now** | 1,509 | 1,810 | 1,866 | 1,460 | 10.0x |
| Without the value log's sync, which is unsafe | 2,060 | | 2,358 | | |
| Small shards in RocksDB again | 1,991 | 1,973 | | | About that of 0.3.0 |
| Redo entries (b50b2af) | | 1,728 | 1,921 | | 14.2x |
| RocksDB's log extended in advance; filled with zeros | | | | 1,530; 1,492 | |

**The second sync is the cause**, and nearly all of it. With 32 connections, a node's group has one or two writes, so a PUT
waits for the sum of both syncs, in its shard's group and mostly in its commit's too.

- **Redo entries** put a small group's shards in RocksDB's log as well, synced the value log once per 64 shards, and restored
  them at a start. I expected the gain of dropping the sync, and got none. Presumably a log that takes a new block in every
  sync costs as much as the sync that it replaces. They were removed.
- **A log of fixed size** should spare each sync its inode. It changed nothing here. With a journal it might.
- **Syncing both files at once** was not built. A start would have to undo a group whose shards were lost, and cannot tell
  that from damage to an acknowledged group.

So small PUTs **remain 19-32% slower than with 0.3.0** at this concurrency, for 2.6 times fewer bytes written and 2.5 times less
space. More concurrent writes share the syncs.

## GETs

| | A | B | C | D |
|---|---|---|---|---|
| 0.3.0, requests per second (nodes' µs) | 9,390 (125) | 8,893 (124) | 9,067 (118) | 9,014 (116) |
| 0.4.0 | 7,865 (117) | | | |
| **Now** | 8,074 (112) | 9,669 (105) | 9,285 (99) | 8,404 (101) |

They are now between 14% slower and 9% faster than with 0.3.0, for less CPU time at the nodes. These stores are small, and
the profile of 0.4.0 showed no hop, so the file system was probably not the cause of its gap. A gateway of 0.4.0 sleeps
between passes while CPUs are contended ([302](302-batch-interval.md)), which slows a closed loop on a busy machine; that
was not isolated. For larger stores, the hop for a block in the page cache is gone ([460](460-descriptors-and-reader-threads.md)).

## One run on ext4

`benchmarks/s3/amplification.sh`, with 12 nodes, beside a second such run at a load average near 100: 150,000 PUTs at 968, 1,111
and 450 per second in its three rounds, and 50,000 GETs at 3,240 per second. Every answer was right. The nodes wrote 10.0 times
the bytes put, and kept 5.0 times the live bytes.
