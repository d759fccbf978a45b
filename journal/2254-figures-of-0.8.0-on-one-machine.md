# Figures of 0.8.0 on one machine

[2790](2790-figures-of-the-release-0.8.0.md#the-figures-that-these-replace) has the comparison of 0f900a02 with 0.7.0. This entry has the rest, and what the figures do not explain.
All runs were real processes on 32 quiet cores, with modeled disks, in alternation. The machine's memory was written once beforehand, because first runs had been overloaded on fresh virtual machines.

## Against the first working version
`node-loss.toml`, three runs each. No run broke a promise.

| Commit | Stripe-read p99 before the loss, ms | During repair | Repair, GB/s | CPU per request, µs | Steal, s |
|---|---|---|---|---|---|
| 8d2214d | 11.5, 9.7, 8.5 | 10.5, 9.1, 9.0 | 9.3, 9.3, 9.3 | 258, 245, 241 | 106, 2, 2 |
| de0f0e61 | 6.4, 6.2, 5.9 | 7.1, 7.0, 6.8 | 10.3, 10.3, 10.5 | 264, 259, 259 | 14, 2, 1 |

The later version's steal includes a run of `node-loss-600.toml`. So this release needs about the CPU time of the first one again.

## The aim of half the CPU time is missed
It fell by 19% in `node-loss.toml` and by 8% through S3. At a fixed rate, the batch interval turns savings into wake-ups. [2384](2384-what-a-call-costs.md) has what is left: one `send` and one `recv` per message, and cache misses.

The saturation rate rose by about 40%, where the target was to double it. At the highest rates that held, a request took 194-235 µs, against 252-275. Those runs last 15 s, so the rate with collection is not measured.

## Stalls without steal
Three of 0.7.0's six runs, and two of 0.8.0's six, had a p99 of 27 to 255 ms with almost no steal. Their medians were mostly normal. The three runs of de0f0e61 on another machine had none. The cause is not traced.

## Past the first minute
One run of `node-loss.toml` for 100 s (04b9c103, on another machine) broke no promise, and took 258 µs per request. 0.7.0 had collapsed in one of three such runs, so one run does not close that known issue.

## 600 and 1,000 processes
`repair_floor` now holds in all six runs, and `reservation` in none.

- With 600 nodes, the product takes 23 of the 32 cores. The worst window always ends one to two seconds after the node is out, when all 600 processes apply the map and begin to merge. The first attempt removed periodic work and calls (de0f0e61: 5, 3 and 2 tenants short). The second added the changes to repair (0f900a02: 1, 3 and 4). That second was not profiled.
- With 1,000 nodes, the same tenant gets 2 of its 7.5 units in all three runs, and 0.7.0 had the same worst margin. That points to the scheduling of tiny tenants with limits, and not to CPU time. The independent check of the brokers found such tenants 12-70% short without any fault, in 3 of 9 seeds with nine gateway threads, and in 2 of 9 with 0.7.0.

## The scheduling campaign
Of the `realistic` seeds 1-69, 17 break a promise at 46f6a0cc and 15 at 0f900a02. With 16 gateways, 23 of 94 seeds do with brokers, and 20 without ([2300](2300-brokers-for-limits.md)).
The seeds of the test suite were redrawn. `DoubleDipSize` with 40 nodes broke `weight` in 3 of 6 seeds before and 2 of 6 midway, and the traffic class on a saturated gateway broke `isolation` in 4 of 8 before and 5 of 8 after.
