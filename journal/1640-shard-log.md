# A log per disk

## The problem
A node's twelve disks were key prefixes of one RocksDB and one value log. No disk could fail alone, the loss of the index lost every shard, and on devices of
8 ms a PUT of 4 KiB made 31 device I/Os for a price of 4. [Entry 1500](1500-storage-format-4.md) designed the replacement. This entry says what was built, and where it differs.
[storage-format.md](../docs/developers/storage-format.md#order-of-writes) has the argument for power losses.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| Where the simulator's code ends | A simulated shard store; simulated files under the real code | Files. `Volume` has blocking calls and a job queue, so the log is straight-line code. A crash runs the pending job up to a random call, and keeps random sectors. |
| How an address reaches the index without a sync | An unsynced RocksDB write; a deferred batch and a table in memory | The deferred batch. Reads of the index still see only what is durable, which the record code relies on, and the acknowledgement never waits for the index's thread. The batch usually shares the sync of the commit. |
| Zero filling | Scheduled I/O ahead of use (1500); part of the append | Part of the append. Background I/O starves under exactly the load that needs the zeros, and needs a seek of its own. The cost model sees the zeros as a cost of writes. |
| When to fill | Always; by file system type; by measured sync time | After four syncs of 2 ms or more in a row. So tmpfs and flash run the same code, and write nothing twice. |
| Reusing empty segments (1500) | | Not built. Unique segment numbers make every stale address invalid, and that carries the argument for rolled-back volumes. |
| Small entries | A block each (1500); values of the index; shared blocks | Shared blocks. The scenario of 600 nodes has 9 million shards of a few bytes, which would have taken 37 GB of tmpfs (computed). In the index, they would be lost with it. The index's own log already relies on rewriting a partial block. |
| A superblock for the index (1500) | | Not needed: its `N` key is one. |
| Incarnation and store id in the superblock (1500) | | Left out. The index binds a random volume id, so a rebuilt index takes new store ids without touching the disks. |
| Scrub order | Read the segments; a key by address | The key `E`. It also tells when a block or segment is empty, so no counter can be wrong. |
| The format number | 4; 5 | 5. Format 4 had been released. That program opened a migrated store, and answered every GET with 503. |

## What went wrong
- **A rebuilt index still rebuilt every shard.** New store ids told the controller that the disks were empty, so it moved all their slots: 52.7 MB in the test that now shows 0.
  The first heartbeat now says which disks have kept their shards.
- **Leaks.** The test with power losses also requires that no block is allocated without a listed entry. It found that torn entries were known only in memory until they were
  punched, and that a check of a segment erased the `F` key of its first extent.
- **One bad sector failed a disk** when it lay in the tail that a start scans. A scan now skips up to 16 unreadable blocks per segment.
- **An unwritable mount point was accepted, and the finalization then failed every disk of the cluster**, although all shards were intact in the indexes. The start now refuses it,
  and a volume that cannot be formatted leaves its shards where they are.
- **A disk that hung at the start held the node back for 60 s**, which is `out_timeout`, so all twelve were rebuilt. A fixed shorter timeout would fail a healthy disk
  during a long scan, so the limit is 10 s without a completed system call.
- **A node whose only disk was replaced was refused as a stranger**, because the controllers know a node by its store ids. The campaign hid that: it answers this refusal by emptying the node.
  Such a disk now keeps its id, and a full inventory finds its missing shards.
- **A replaced volume could not be imported**, although it describes itself, and a new index accepted a missing mount. An independent check with real processes found both.
- **A start read every `E` key of the last segment**, so its reads grew with the store. It now verifies only the last entry, unless that is missing.
- **The test of contended conditional writes failed**, with syncs of 200 to 400 ms. It also failed on the old write path, for 6 of 30 seeds. The guess was duelling ballots, and a longer
  delay between them changed nothing (10 of 30 on the new path, against 9 of 20 before). The cause was the commit's round of 500 ms, each repetition of which waits for a sync of its own.
  With rounds of 1 s after the second timeout, 0 of 30 seeds fail on either path.

## Measurements
Real processes: 9 nodes with one disk each, on ext4 on loop devices with a seek of 8 ms and 200 MB/s. One client makes 100 PUTs of 4 KiB and 30 of 1.5 MiB through S3, one at a time.
The figures are per PUT, summed over the devices, from one run each on a busy machine. Writes are the block layer's write requests less its flushes. The prices are 4 and 9 I/Os.

| | 4 KiB: writes, flushes, seeks | Time | 1.5 MiB: writes, flushes, seeks | Bytes | Time |
|---|---|---|---|---|---|
| 0.6.0 | 18, 34, 35 | 65 ms | 28, 54, 55 | 2.8 MiB | 95 ms |
| The log, with the index on the same device | 14, 22, 23 | 38 ms | 20, 28, 28 | 4.9 MiB | 66 ms |
| The log, with the index elsewhere | **4, 4, 0** | 12.5 ms | **11, 12, 5** | 4.4 MiB | 41 ms |
| The same on ext4 without a journal | 8, 4, 8 | 25 ms | 21, 9, 18 | 4.7 MiB | 44 ms |
| 0.6.0 on ext4 without a journal | 40, 17, 40 | 70 ms | 65, 27, 65 | 2.5 MiB | 87 ms |

So a PUT makes 1.0 to 1.2 times its price in writes. Without a journal it makes twice that, probably because each sync also writes the inode.
**The zeros nearly double the bytes that large shards write.** Their gain was not measured by itself here; entry 1500 has it for single writes.

In the simulator, a lost index rebuilds no shard, and a write error on one of twelve disks rebuilds exactly that disk's bytes (`DiskVolumeTest`).
With real processes, a node whose tmpfs another writer had filled gave up its reserve, served again after 0.9 s, and freed all deleted shards. XFS with blocks of 64 KiB was refused.
`EDQUOT` takes the path of `ENOSPC`, but was not tried on a real quota. The CPU cost of the worker threads on tmpfs was not measured.

## Not built
- **Segment summaries.** A lost index is rebuilt by reading all logs, with all disks in parallel: about 8 hours for 5.6 TB at 200 MB/s (computed). The node does not serve meanwhile.
  A summary per full segment, filtered by the file's holes, would need about 22,000 reads per disk. It can be added without a new format, since a segment without one is scanned.
  The writer must then stop reusing a shared block that was freed.
- **The index's log is appended to**, which takes about 2.7 device writes per commit. That matters only if the index shares a hard disk with the shards.
- **A failed disk stays failed until the node restarts**, and replacing one needs a restart. `ShardStore` takes a `LogState`, so a command can run `recover_log` for one disk.

## A foreign volume takes its own tails
Fork seeds 13 and 95 of 1-150 reported that a node had changed a copy's volume. A start replays the logs before any controller has judged the volume, so its index gains the shards that its own logs already had. That is the same
as RocksDB's replay of its log, which the check never saw. The check now allows added keys of the catalog, the logs and the dirty-key queue, and other ends of segments. It still refuses any other change, and seeds 1-300 pass.
Replaying only after the registration would keep the stricter check, but the node would then count as up while it reads its logs.
