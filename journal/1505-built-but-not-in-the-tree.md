# Changes that are built, but not in the tree

Each commit below is an ancestor of main, although its changes are not applied. None has lost on its merits: it was not ready when the others were integrated.

| Commit | Change | State |
|---|---|---|
| f23d6625 | Failure domains for substitutes, the membership lease, `node declare-lost` | 23 tests newly failed, and so did rack seed 10015, one of 2,000. Finished since: see [1600](1600-failure-domains.md) and [1605](1605-the-membership-lease.md). |
| 104f34b2 and its parent | Causes of `degraded` and `repair_floor` failures, with entries 1560-1562 | Mends six traced realistic seeds. It builds on the next row, and no contiguous campaign was run. In the tree since, with [1652](1652-proportion-within-a-shed-tier.md). |
| 9bbb2a30, a3ef3804, cb5a60f0; then cb5a60f0 | Claims that bound every interval of a window; credit for unused reservation | Reverted. After a lowering to 100 units/s a tenant completed 3 in a second, stress seed 22 broke `reservation`, and `LostFeedback.WeightsHold*` failed. For credit, see [1651](1651-credit-without-a-new-release-level.md). |
| 0748df04 | Queue bounds by time, and many gateway threads | Unfinished; continued in 684ef5af. Its report budget works, and its queue bound breaks bursts. The report budget is in the tree since. |

## The baseline for them
With 0.6.0's scheduler, 230 of the realistic seeds 100001-101000 break a promise, in the simulator: `reservation` 136, `degraded` 85, `overload` 44, `weight` 22,
`repair_floor` 6, `isolation` 5, `saved` 4, `limit` and `answered` none. The run takes 8.7 core-hours.

## What got worse in the tree
The release rules are unchanged, but the usage ledger, durable confirmations and shared lookups change the messages of every simulation. Which of them moved these results was not traced.

| Case | Before | Now |
|---|---|---|
| `seed-12`: `reservation`; `degraded` | -0.345; -0.381 | -0.407; -0.432 |
| `seed-18`: `weight` | -4.604 | -5.088 |
| Sold out on 8 ms disks: `reservation` | -0.013 | -0.046 |
| `write-only-loss.toml`: `weight` | -1.075 | -1.941 |
| `Seed/SoldOut`, seed 2: p99 during repair | Within 10.8 ms | 11.8 ms |
| `shed-write.toml`: writes with an error at their deadline, in three runs | 0, 0, 0 | 1, 1, 2 |

The last row is a known issue whose earlier reproduction now passes, without a fix.

## Since then
All of these are now applied, except the queue bound of 684ef5af: see [1600](1600-failure-domains.md), [1605](1605-the-membership-lease.md), [1610](1610-late-holders-and-late-imports.md) and [1620](1620-limits-across-changes.md).
