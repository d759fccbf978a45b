# Lookups in a large index

## The question
A node of the target holds 300 million records. With 100 million in 4 GB of memory, a lookup's p99 should stay under 1 ms, and no pass of the event loop should take over 10 ms.
That index takes 25 GB, which was not available, so we measured three smaller sizes with the same 40 bytes of `index_memory` per record.

## Method
`real_runtime_benchmark --benchmark_filter=large_index`. Each of 20,000 passes starts 25 lookups of uniformly drawn records of 180 bytes, and two synced overwrites with a counter each. It checks each value's size.
A lookup's latency is wall time. A pass is CPU time of the loop's thread, because the machine had a load average of 60 on 32 cores. One run per size, on the machine's virtual disk.

| Records | Lookup p50 | Lookup p99 | Pass p99 | Longest pass |
|---|---|---|---|---|
| 1 million | 15 µs | 91 µs | 0.79 ms | 3.2 ms |
| 3 million | 16 µs | 92 µs | 0.82 ms | 2.9 ms |
| 10 million | 18 µs | 108 µs | 0.96 ms | 7.8 ms |

## What it does not show
- **The tables were in the page cache**, which nothing limited. In 4 GB in all, five lookups in six would read a block from the device, on a reader thread. The p99 is then the device's.
- It calls the storage, not a node. Scans, such as those of a merge or a listing, still run on the event loop and wait for the device if their blocks are not cached.
- The longest pass at 10 million is a single sample, and we did not find its cause. It may not stay under 10 ms at ten times the size.
