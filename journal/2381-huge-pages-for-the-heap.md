# Huge pages for the start of the heap

## Problem
A node's profile is flat, and trivial functions have up to 1% of its samples each. That suggested misses of the TLB, which are dear under nested paging. A chase through
one cache line in each of 8,192 pages took 29.5 ns per step, and 6.8 ns with huge pages. Entries [110](110-build-and-allocator-options.md) and
[461](461-cpu-from-disk-to-client.md) had found no gain, but their noise was as large as this one.

## Options
Real processes, by the method of [2384](2384-what-a-call-costs.md).

| Option | CPU time per request | Verdict |
|---|---|---|
| The whole heap, by mimalloc's option | Nodes -13 to -23%, in noisy runs | Memory would never return to the kernel. |
| The first 512 MiB (a4890cc0) | Nodes -4 and -7%, gateways -5 and -6% | Withdrawn: see below. |
| **The first 32 MiB of each logic thread** | Nodes -3 to -6%, gateways -1 to -7% | Chosen. It costs 5 MiB of resident memory. |
| Also for a node's other threads | No further gain | 20 MiB more |
| The program's text, as a private copy | Nodes +2 to +22% | Processes no longer share its cache lines. |
| The program's text, shared on tmpfs | Nodes -3 to -6%, gateways 0 to -2% | This kernel has no way to ask for it on a disk's file system. It also bounds what the TLB could gain from ordering the functions. |

One pair for the chosen option had -27% at the nodes and +10% at the gateway, because the two clusters batched differently.
The first figures for 512 MiB, of 5-16%, came from runs in which the clusters' background traffic differed by a quarter.

## Why only 32 MiB
In an overloaded run with 512 MiB, `clear_page_erms` had 22% of a gateway's samples. Entry 461 had seen that too. These virtual machines return free blocks of 2 MiB to their host, so
the fault of a huge page takes 5.5 ms, against 1.2 ms for 512 small pages, and 0.1 ms if the block was freed recently. A growing backlog would stall the
event loop hundreds of times. With one segment per thread it is 16 times in a process's life.

## How
mimalloc gets an arena that is marked for huge pages, and never decommits part of it. The main thread's first segment is allocated by the initializers of shared libraries, so the
arena is registered from `.preinit_array`. Advice on that segment afterwards (53acebc) would not last, because each decommit splits a page.

`CliTest.TheHeapStartsInTheArenaOfHugePages` reads a process's mappings.
