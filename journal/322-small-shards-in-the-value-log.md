# Small shards in the value log

## Problem

Overwriting 50,000 objects of 4 KiB on ext4 wrote 36-40 times their bytes, and left 15 times their space. Four copies
explain 4. A small shard went to RocksDB's log and then to a blob file, collection moved it again whether or not it was
garbage, and its space returned only at a compaction.

## Options

| Option | Result |
|---|---|
| Collect blobs more eagerly | Not built. It trades writes for space, and both were too high. |
| The whole value in the value log | Not built. 4 KiB and a trailer of 13 bytes take two blocks: 8 times the space. |
| **The data in the value log, and the trailer with its extent** | Chosen, from 2 KiB |

## Measurements

`benchmarks/s3/amplification.sh`: real processes, 12 nodes on ext4 without a journal, 32 connections, each object put
three times. Two runs each; the second ones ran at the same time, with one gateway thread.

| | Written | Space | Of which values or blobs, tables, logs, MiB | PUTs per second |
|---|---|---|---|---|
| 0.3.0 | 26.4x, 27.2x | 12.3x, 12.3x | 2,250, 132, 14 | 3,400-3,460; 2,800-3,090 |
| Now | 9.6x, 9.2x | 5.0x, 5.0x | 782, 162, 39 | 1,780-2,170; 1,930-2,790 |

## Costs

- A group with a small shard now needs two syncs, one after the other. In the simultaneous runs, small PUTs were about
  a quarter slower than with 0.3.0, and small GETs a third (7,000 against 10,500 per second), presumably from the
  [hops to a reader thread](321-reads-off-the-logic-thread.md#left). Those builds also differ in their protocol and scheduler.
  Syncing both files at once would
  let a crash leave a catalog entry without its data.
- Padding to a block at most doubles a shard: an object of just over 4 KiB takes 8 times its size.
- Fewer concurrent writes share fewer syncs, and each sync rewrites the last block of RocksDB's log.

Shards of 0.3.0 stay in their blob files and extents, and are read as they are.
