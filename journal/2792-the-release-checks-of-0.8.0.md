# The release checks of 0.8.0

Unless stated, they ran once, on the sources of 49fd184a, and on a machine that other checks loaded. The only later changes in `src/` are those of [2789](2789-a-hung-probe-delayed-the-next-ones.md).

## The scheduling campaign
The simulator ran the fresh `realistic` seeds 130001-130300 with both releases. The checkers differ only for clients with unannounced timeouts, which these seeds lack.

| Seeds that break | 0.7.0 | 0.8.0 |
|---|---|---|
| `saved`, `answered` or `limit` | 0 | 0 |
| `reservation` | 38 | 35 |
| `degraded` | 23 | 18 |
| `weight` | 12 | 12 |
| `overload` | 9 | 6 |
| `repair_floor` | 2 | 3 |
| `isolation` | 1 | 2 |
| Any promise, of 270 small seeds | 51 | 45 |
| Any promise, of 30 large seeds | 13 | 15 |
| A miss of over ten requests | 30 | 25 |

That is 20% of the seeds against 21%, where the aim was 8%. Ten seeds now hold and six newly break, so **the campaign shows little gain** on seeds that the fixes were not developed on.

## The fault campaign
The seeds 700001-700100 of all 22 parts ran on 467e98bf, and 2,198 of the 2,200 runs passed. The other two lose no data, and are known issues: [2736](2736-an-import-drops-pending-collections.md), [2737](2737-a-write-timed-out-beside-two-hung-devices.md).

## Real processes
| Check | Result |
|---|---|
| A recorded load with its own checker, on modeled disks and on loop devices | Both hold. It does not judge weights or the repair floor on devices, nor isolation, classes, expiry or access control. |
| The upgrade from 0.7.0 and from 0.6.0 under load, the return, and the finalization | Both pass. Stored clusters of 0.3.0, 0.5.0, 0.6.0 and 0.7.0 open in the test suite. |
| `make test-rates` | **18 of 19 checks hold.** `isolation` broke in 14 of 444 windows, worst 2 s after a pause of all nodes: a p99 of 868 ms against a bound of 49 ms. The machine was not idle, and the cause is not traced. |
| The 103 cases of 0.7.0 | 100 held at once. limits-2 failed beside other load, and held on quiet cores. leads-1 found the bug of 2789, and holds with its fix. **record-8 fails** ([2742](2742-refusing-decoded-ranges.md)). |
| Their controls | 99 held at once, and review-5 in a second run. leads-1 is as above. **Those of leads-3 and operations-3 now need `recover --volumes restored`** ([2731](2731-a-reboot-disabled-configurations.md)). |
| 126 regression cases of 0.5.0, on 20906df5 | 107 held at once. An independent check found no regression in the other 19: they hold on less loaded cores, or once adapted to changes that 0.7.0 has too. register-7 fails on a loaded disk with both releases. |

An independent check ran copies of those two controls that expect the refusal and then pass the flag. Both hold, and it judged them as strict.
A recovery asks for `--volumes` even if no bucket has a configuration, as in those two controls. Nodes could report whether they hold one. That needs a scan of their indexes, and was not built.
