# Collecting overwritten shards (limits-2)

Collection begins `collection_delay` after the first overwrite, so most benchmarks never see it. It had three costs that grew with the load.

## 1. A scan for each small shard
**How I knew.** After second 60, `LogSpace::is_block_in_use` had 2.8-4.7% of a node: an iterator and a `Get` for each erased entry that shares a block.

[1802](1802-two-stalls-of-the-event-loop.md) had rejected counts in memory, because they grow with the data. Counts for only the last four segments of a disk take at most 256 KiB, and cover the entries that are overwritten soon.
A count can only say that a block is in use. A hole still needs a search of the index, so a wrong count could leak a block, but never free one.
`ErasureOfARecentEntrySearches*` makes 793 reads for 400 erasures without the counts, and under 420 with them.

## 2. A hot key (limits-2)
**Found by** a tester of 0.7.0: 32 clients overwrite one key, whose goodput falls from 800-2,500 to 20-85 PUT/s after a minute, and other tenants wait.

**Cause.** Every 16th write asks for a search of all older versions. Each began at the key's first version, and stepped over the markers of all erased ones. One pinned version made it repeat as a whole.

| Option | Verdict |
|---|---|
| No searches | The shards of writes that lose a race would wait for the sweep. A hot key has many of those. |
| Compact the markers | It leaves the pinned versions, and costs a compaction for one key. |
| **A cursor for each key that was searched in the last 5-10 s** | Chosen. A pinned version gets a release of its own, so each version is visited once. A shard that arrives behind the cursor waits for the sweep. |

A batch now counts shards instead of releases, and releases that are due within 25 ms share one wake-up instead of having two each.

The case now holds on real processes: 1,178 PUT/s early and 847 in the worst late window, in one run on four shared cores. `WorkForAHotKeyIsLinear*` made 28,457 reads before, and has a bound of 3,200.

## 3. The sweep looked up what was about to be erased
**How I knew.** While looking for the cause of [2363](2363-a-stall-of-busy-nodes.md), I counted the simulator's calls after the load had ended. The nodes sent each other 5,000-11,000 lookups per second for 26 s, up to a third of what the load had needed.

A sweep checks the shards of each written key. Every version that the last minute had overwritten is still there, and each holder asked all nine members about it, only to enqueue a second release.
That happened every 5-10 minutes, and at once on a node that had been marked down or had lost a slot.

| Option | Verdict |
|---|---|
| Trust the node's own confirmed record | Not built. It would erase shards while the group has no quorum, and an import may need those. |
| Skip every key that has a pending release | A hot key would never be checked. |
| **Skip the shards that have one** | Chosen. The key stays in the queue. The other versions of a key share one lookup, and the sweep yields between them. |

In that run, the lookups now end about 9 s after the load, and 12,631 requests failed instead of 17,802. `SweepLooksUpNoVersion*` counted 99,390 frames before, and has a bound of 26,978.

## What remains
Each erasure still gets its catalog entry, which takes 2% of a node if the row cache is small, and makes five mutations. A sweep still scans the catalog once for each written key; that was not measured.
