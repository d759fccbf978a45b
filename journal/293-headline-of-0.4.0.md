# The headline of 0.4.0

## What was measured

`node-loss.toml` cut to 40 s, on real processes at size scale 256, with the code of 9310608: `tierq`, `dmclock-select` and
version 0.3.0 in turn, three times. `docs/performance.md` has the runs. The aim was a third of the baseline's p99, and at least
0.45. The ratio is 0.96 and 1.02 in the two rounds with little steal, at a repair rate that is 9-10% higher.

## Where the factor of four went

| Step | Baseline's p99 against tierq's | Source |
|---|---|---|
| dmClock as published, at half the repair rate | 27 against 7.0 ms | Real processes, 0.3.0 |
| With the least-loaded shards, and repair in idle time | 13 against 7.0 | Real processes, 0.3.0 |
| With idle-time repair counted towards its reservation ([281](281-strongest-baseline.md)) | 6.8 against 3.7 | Simulator, no frame delay |
| With the delays of real frames, and then the shard prefetch for both ([Speed](README.md#speed)) | A ratio of 0.71, then 0.88 | Simulator |
| All of it | 7.3-7.8 against 7.0-7.6 | Real processes |

So the gain of 0.3.0 came from the choice of shards and from repair in the gaps, which any tag scheduler can have. On real
processes about 5 ms of the p99 is there before the fault, under both policies, so the order at the disks decides little.
What tierq has beyond the baseline is a limit that holds through faults and shedding in order, and this scenario tests neither.

## What did not move

CPU per request is 223-240 µs against 235-241, although every frame now has a checksum and every commit more counters. The p99
is that of 0.3.0, and the p99.9 is about 1.3 ms worse than its two best runs. The prefetch's 0.5 ms does not show against the
spread between runs.

## The host

The first run had 121 s of steal and a p99 of 58 ms before the fault. It is published because it was run. With real bytes the
machine has no slack at 20,000 requests/s, and the runs that fell behind had the most steal. Once behind, repair takes the disk
time that tenants cannot use and so more CPU time, 5.2 GB/s instead of 2.4, which deepens the backlog. Repair should yield to
late event loops down to its floor; that is not built.
