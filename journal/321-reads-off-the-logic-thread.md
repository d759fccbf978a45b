# Reads that miss the cache

## Problem

With all nodes on one ext4 disk, shard reads of 0.3.0 hung until their deadline. Every read ran on the node's logic thread.

## Trace

Real processes at size scale 1, signed S3, 11 nodes of one disk on one virtual ext4 device, 3,100 requests/s and a repair.
The kernel stacks of the nodes' threads were sampled every 20 ms. One run each, on a machine with a load average near 70.

| | Logic thread in `pread` | Other threads in `pread` | Longest wait seen |
|---|---|---|---|
| Before, data in the page cache | never | | |
| Before, pages evicted every second | 7.5% of the time | | 90 ms |
| After, pages evicted every second | 0.1% | 5.0% | 40 ms, on a reader thread |

A miss waits in `filemap_get_pages`, on a device that is busy with the syncs of all nodes. Meanwhile the node serves none of
its disks, no record and no ping, and it has one read in flight where its model promises one per disk. Once misses arrive
faster than one at a time can be served, its queue grows until the deadlines. That last step is inferred: at this rate no
request timed out, before or after. I had suspected the journal and the punching of holes; this file system has no journal,
and no logic thread waited for a lock.

The last run is also the published one on a real file system: 3,062 requests/s, 284 MB/s of repair, 1,294 µs of CPU per
request, and no timeout or wrong answer. Its stripe-read p99 was 2.5 s, and nine tenants missed their reservations by up to
4.8%. Runs on tmpfs in the same minutes were as bad, so that says more about the machine's load than about ext4.

## Options

| Option | Result |
|---|---|
| Every read on a thread | Not built. Two wake-ups cost 60 µs, more than reading a cached shard. |
| io_uring | Not built. RocksDB's lookups would still block. |
| **Try without waiting, and use a thread on a miss** | Chosen |

- A lookup tries RocksDB's caches only. Data is tried with `RWF_NOWAIT`, or with `cachestat` before a `sendfile`, and a
  segment is opened with `RESOLVE_CACHED`. On tmpfs nothing can wait, so nothing is checked.
- A request for a record or a catalog entry that is not cached waits until a reader thread has loaded its block, and then
  runs as before, in one step. To the protocol it is a late message, so the models stand. The fault campaign makes a
  tenth of the reads miss.
- The writer no longer waits for readers before it punches a hole, since a slow read would stall the commits. A failed read
  counts only if its key still has the same extent.

## Left

A block that is in the page cache but not in RocksDB's cache costs a hop. Scans (listings, merges, sweeps, the scrub's
catalog) and the lookups that follow a commit still run on the logic thread.
