# The repair floor beside a rebalancing: traced, not fixed

## Problem
`ADiskThatFailsDuringRebalancingGetsTheRepairFloor` fails for seed 1 with 14.9%, and passes for seeds 2 and 3.

## Findings
All are from the simulator, with seed 1 unless stated.

- **The pacer is saturated.** Its share reaches 1 after 19 s, and the load that it measures stays at 15.3-18%, mostly near 16%. The likely bound is that reservations fill the old disks, which then give repair only their floor.
- **The test's record ends during the repair,** and the checker then counts 93% of the repair's I/O as useful. `tierq bench` waits for the end of the same scenario, counts 100%, and finds the floor held with 16.1%.
  So the other 7% are probably reads of shards that were not yet written at the end.
- **The share fell with commit 322197e9,** which adds a second commit round: from 16.86% to 16.31% of the disks' time, at almost the same restored bytes per second (126.1 and 125.4 MB/s).
  Commits 0cde83cb and f7415b96 give exactly the figures of 45055c95. With seed 2 the share went from 16.92% to 16.60%. How that commit lowers it is not known.

## Tried
| Repair workers per disk | Useful I/O | Worst window |
|---|---|---|
| 2 | 94% | 14.9% |
| 3, as built | 93% | 14.9% |
| 4 | 91% | 14.6% |

## Next
A saturated pacer has no means left, so the disks would have to give repair more than the floor ahead of reserved work. With 80% reserved there is room for 20%. That changes every scenario with a repair, and was not built.
