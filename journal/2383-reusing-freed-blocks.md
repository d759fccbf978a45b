# Reusing the block that was freed last

## Problem
One instruction of mimalloc, the load of a free block's link, had 7-11% of a busy gateway's samples and 6% of a node's. mimalloc hands out all free blocks of a page before
it reuses one, so a thread cycles through 64 KiB for each size class, and the next block is never in the cache.

## Options
Real processes, by the method of [2384](2384-what-a-call-costs.md), with its dense load.

| Option | CPU time per request | Verdict |
|---|---|---|
| A last-in, first-out list through the blocks (efc80d32) | Gateway 63.2 to 62.6 µs, nodes 298 to 299 | No gain, as in [461](461-cpu-from-disk-to-client.md). The same load still missed: a block that is freed has often been cold for the whole request. |
| **Arrays of 63 pointers per size class and thread** | Gateway 104, 101, 93 to 99, 96, 89 µs; nodes 309, 314, 314 to 296, 302, 300 | Chosen. Neither operation touches a block, and the stores that fill it do not stall. |
| jemalloc, which has such arrays, with huge pages and one arena | 2-5% more than the chosen one with [2381](2381-huge-pages-for-the-heap.md) | It would replace both changes by one setting, but its huge pages have no bound. |

With the sparse load the gain is 0-2%, because all of a process's memory is cold when it wakes.

The arrays take blocks of up to 8 KiB from the sized `operator delete`, which needs no lookup of the block's page. A thread holds at most 3.3 MB in them.
The sanitizer build has neither mimalloc nor the arrays.

`BlockCacheTest.ReturnsTheBlockThatWasFreedLast` fails without them.
