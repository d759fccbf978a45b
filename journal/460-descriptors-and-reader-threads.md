# Why a node's open files grew

## Problem

In the soak of [365](365-check-under-saturation.md), a node went from 55 to 82 open files and from 48 to 66 MB. The cache of
segment descriptors was suspected. All figures are from real processes at size scale 1, on ext4 and a busy machine.

## Causes

A soak of 0.4.0, with one node's descriptors listed every minute:

| Minute | Open files | Segments | Reader threads' event descriptors | Anonymous memory, MB |
|---|---|---|---|---|
| 0 | 52 | 2 | 0 | 12 |
| 6 | 66 | 5 | 5 | 26 |
| 12 | 71 | 9 | 7 | 33 |
| 18 | 74 | 12, one of them deleted | 7 | 31 |

The suspect explains only half. Both halves are of one kind: **a pool that was bounded, and never shrank.**

- A segment stayed open once it was read, so the count followed the bytes ever written, up to 128.
- A burst of reads that missed RocksDB's block cache started reader threads, up to 16. Each kept a descriptor and 0.2-0.9 MB
  of allocator pages. Such bursts were common, because a block in the page cache counted as a miss.

I expected the threads to explain the memory too, but they held only 3 MB. Under jemalloc's heap profiler, a node's live heap
was 13.9, 15.4 and 12.9 MB at three times in 14 minutes: 5-6 MB of memtables, and no other part above 2.1 MB. The rest of
the anonymous memory is pages that the allocator keeps. I concluded that it levels off after 12 minutes, which the longer soaks
below refute.

## Options

| Option | Result |
|---|---|
| Close a segment when it is deleted | Not built. A segment with one cold value is never deleted. |
| Smaller bounds | Not built. A large store needs them. |
| **Close a segment, and end a thread, after 0.5-1 s without use** | Chosen. Reopening costs a few µs, at most once a second. |
| **Read RocksDB's tables with `RWF_NOWAIT` on the event loop** | Chosen. A thread now starts only for a read from the device, or of an absent shard. |
| `mi_collect` every 10 s | It takes 0.4-1.7 ms of the event loop, and memory grew more with it (below). Not kept. |

RocksDB's file class hides its descriptor, so `nonblocking_reads.cpp` has its own. A get's `io_timeout` would be the
proper way to tell it not to wait, but I did not trust version 7.8 to pass it to every read, and used a thread-local flag.

## Soaks

Medians of the second and the last third, for the three nodes that are never killed.

| Build | Minutes | Open files | Memory, MB |
|---|---|---|---|
| 0.4.0 | 20 | 67, 73; 67, 71; 65, 70 | 53.8, 54.6; 53.7, 56.2; 53.2, 56.0 |
| These changes, with jemalloc | 14 | 55, 56; 56, 57; 57, 55 | 50.7, 52.3; 50.2, 51.3; 48.3, 49.0 |
| **These changes** | 30 | 56, 57; 56, 57; 56, 58 | 52.8, 56.0; 52.1, 55.2; 50.8, 54.9 |
| With `mi_collect`, at the same time | 30 | 56, 57; 56, 56; 57, 56 | 51.4, 58.6; 49.8, 57.8; 51.2, 57.6 |

The open files are constant now. **Memory stays within the bound of 10%, but still grows by 6-8%**, about 0.3 MB a minute, and
that is not attributed. With `mi_collect` it broke the bound, at 12-16%. The candidates are the block cache, whose capacity
follows the tables up to 8 MiB ([150](150-soak-growth.md)), and fragmentation. A heap profile of minutes 15 to 30 would decide:
`MALLOC_CONF=prof:true,lg_prof_sample:15,lg_prof_interval:30` with Debian's jemalloc preloaded.

Both long soaks ran at a load average of 40-120 and broke `reservation`, by up to 10%; that of 0.4.0 did by 19%. In the first, one
put of 376,888 requests lost its connection to a running gateway, which breaks `answered`.
