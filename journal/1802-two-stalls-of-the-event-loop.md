# Two stalls of the event loop that the final measurements found

Both were in the main job, both broke `reservation` or the tail for seconds, and no earlier benchmark could show them. The simulator's index takes no time, and the published runs ended after 25 s.
The figures here are from real processes on a machine that other programs overloaded, one run each. [Performance](../docs/performance.md) has those of a quiet machine.

## 1. A cold index at the start of repair
**How I knew.** At the devices' utilization that Ceph has, tierq's read p99 during repair was 1.0-4.3 s, five times Ceph's. At half that load it was 59-101 ms.
My first guess was a lasting overload: the tenant above its reservation, or repair's share. The latencies by time refuted it. The p99 was about 70 ms throughout, apart from 4-6 s at the start of repair.

In those seconds the devices' reads tripled. `strace` showed a node's logic thread in one read of 4 KiB after another from the index's tables, at 8-16 ms each. A new member asks five sources for their records,
and a source scanned its page on the event loop. Lookups had long been moved off it, but scans had not. In this benchmark the index shares the hard disk, and has 2 MB of page cache.

| Option | Verdict |
|---|---|
| Put the index on flash in the benchmark | The manual recommends it, but Ceph's is on the same device, and the stall would remain for any slow index. |
| Let flushes fill the block cache | Not built. It helps only an index that fits into the cache, as this benchmark's does. |
| Read ahead in every scan | Not built. Most scans want one key, and would read 64 KiB. |
| Try the page without blocking. If that fails, read it on a worker in pieces of 64 KiB, and answer then (chosen) | To the sender it is a request that arrived later, so the protocol is unchanged. The simulator delays it like an uncached lookup, so the fault campaign covers it. |

| 122 requests/s, seed 2 | Slowest read of 512 KiB | p99 in the first 12 s of repair |
|---|---|---|
| Before | 6.7 s | 4,209 ms |
| After | 0.77 s | 317 ms |

What remains is that no scheduler sees the index's reads, so they still fill a shared device for two seconds. A member's scans of its own records, the audits and the listings also still run on the event loop.

The benchmark had a fault too. It reserved 60% of the measured capacity while the devices had no delay yet, which once gave nine times the right figure and was refused. It now reserves 60% of the nominal capacity.

## 2. Freeing small entries
**How I knew.** The chart of `node-loss.toml` showed a p99 of 130-330 ms from second 61 on, under every policy, and `reservation` broke by 0.05%. That is `collection_delay` after the first overwrite, plus the one second that a log gathers erased extents.
So it was the steady state, and not the end of the run. The first guess was the cost of punching holes. A profile put a quarter of the logic thread into `LogSpace::plan_step` instead.

Entries of up to 2 KiB share a block, which can be freed only with its last entry. For each erased one, the step searched the index for another entry in its block. All twelve disks did that for a whole second's erasures at nearly the same moment.
At size scale 256 every shard is that small. With real sizes it takes objects of at most about 2 KiB.

| Option | Verdict |
|---|---|
| Shift the disks' steps against each other | Not built. Twelve stalls of 10 ms would still set the p99. |
| Smaller steps | Not built. Each step costs a sync. |
| Count each block's entries in memory | Not built. It grows with the data. |
| Search when the erasure becomes durable, and again in the step only if the block was free (chosen) | A block that is in use then is searched again at its last entry's erasure. A hole still needs a fresh search, so a mistake could only leak space. |

The searches now take about as much CPU time as before, but in small pieces. Remembering one live entry per block would save most of them.
