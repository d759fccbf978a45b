# The campaign after the fixes of 760 to 765

Seeds 1-400 of `qos_campaign`, on one commit without and with all of these fixes, under the same checkers and load. The machine had time
for no comparison per fix.

| | Seeds that break a promise | `reservation` | `degraded` | `weight` | `overload` | `limit` | `repair_floor` | `isolation` | `saved` |
|---|---|---|---|---|---|---|---|---|---|
| Without | 116 | 76 | 30 | 20 | 3 | 1 | 2 | 2 | 0 |
| With | 108 | 67 | 32 | 20 | 4 | 1 | 1 | 2 | 1 |

They mend 17 promises and break 11. That is a small gain, and partly chance: the campaign rarely draws these bugs' triggers. In an
earlier comparison, 761, 762 and the first version of 760 alone left the count at 119.

- Seed 249 now breaks `saved` by availability, not by a loss: a read fails at its deadline while two of 12 nodes are paused. Two empty
  nodes join then, with 79% reserved. It has also broken `degraded` since that earlier comparison, so the plan of
  [762](762-empty-disks-counted-as-capacity.md) is the likely cause. I did not trace it.
- Seed 286 regains 75% of its goodput after a pause instead of 90%. It also failed before the gateway's fixes for overload.
- The other new failures are within about 5%.
- Seed 21 passes a limit by 0.01% just after a raise, with and without these fixes. In one build, seed 338 passed one by 0.8% after two
  nodes returned with old disks, also with the new release rules switched off. Neither is traced.

## The gating simulations

`DoubleDipSize/40` failed in one of my builds: a small tenant was one read short, the symptom of the stale spare tag in
[662](662-why-double-dip-is-marginal.md). Such a tag now expires after an idle time as long as its deadline, and the test passes.
I did not measure its failure rate under other jitter. Test: `DiskContractTest.LostFeedbackInheritsNoExpiredSpareTag`.

`SoldOut/2` missed its p99 by 2% in one build, and passed in the later ones without a change aimed at it. That figure is the third-worst
of about 200 requests, and stays as marginal as in [661](661-margins-of-the-gating-simulations.md).
