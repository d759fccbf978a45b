# The last checks of 0.6.0

They ran on 367cbe34 or c1e107c4, which differ only in `recover`, and precede the fixes from 1401 on. All shared one busy machine, so the rates on real processes are not those of an idle one.

## The scheduling campaign
`qos_campaign --first-seed 40001 --count 1000`, in the simulator. 311 seeds break a promise; an earlier run of 0.5.0 had 329. The bar was none.

| Promise | Broken | Seeds that exercise it |
|---|---|---|
| `reservation` | 172 | 960 |
| `degraded` | 98 | 251 |
| `weight` | 73 | 245 |
| `overload` | 11 | 135 |
| `repair_floor` | 9 | 440 |
| `isolation` | 5 | 105 |
| `saved` | 4 | 967 |
| `limit` | 2 | 639 |
| `answered` | 0 | 1,000 |

Seeds 1-400 had suggested that `limit` always holds. Seed 40639 passes it by 0.35% before any fault, and 40367 by 0.04%. The worst violation in each case of `saved` is a write
that got an error at its deadline with two nodes down. Neither kind is traced, and no fix was tried. `KnownIssueMargin.TheLimitHolds*` and `.AWriteThatWaits*` show them.

## Other checks

| Check | Result |
|---|---|
| Fault campaign, seeds 520001-520200, all four parts | All pass. |
| `audit.py`: `operator`, `full`, `slow-disks` and the soak | No write was lost, no result wrong and no limit passed. `reservation` was 3-4% short in `full` and the soak, where the limit equals it. `slow-disks` broke `isolation`, with 252 ms against 54, and `degraded`, whose capacity was 9% high. |
| Upgrades of clusters of 0.3.0 and 0.5.0 | Everything was read back. |
| An independent record of clients against 145 promises | 58 held, and 84 were not judged. Three broke, as the README lists: the quota after deleting a multipart object, the collection of parts, and a limited tenant's wait after a restart. |
| The 172 scripts of the independent checks of 0.5.0 | 155 hold. Five show known issues of scheduling. Two were judged not to be bugs. One expects a backup's quota, which the nodes' newer one now replaces. Nine fail in their set-up, and prove nothing. |

On two overloaded cores, the script for repair beside thousands of lost objects once lost 4 of 50 small ones. It replaces the next disk after 8 s without a change of the backlog,
although the status is critical. An independent repetition confirmed that as the cause: the backlog is constant while repair examines the lost keys, and the script went on while 30 objects
had one copy. When it waited for four copies, none was lost. Nothing tells an operator when the recoverable objects of such a group are safe.

Not run: the schedule `scarce-cpu`, `huvela.toml` and `node-loss-1000.toml`.
