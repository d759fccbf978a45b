# 103. An independent check of the changed checkers, scenarios and tests

Every change to `src/check`, `scenarios` and the tests' assertions since a49735d was compared with the promises and with the
earlier assertion. All figures are from the simulator, one run each.

## Checkers

| Change ([75](075-review-of-the-checkers.md), [70](070-one-ledger-per-tenant.md)) | Ruling | Reason |
|---|---|---|
| A disk whose repair I/O waits for part of a window may be 1.5 I/Os behind | **Removed** | The promise gives no such allowance, it grew with a disk's slowdown, and the verdict then printed 15.0% for a smaller share. Without it the floor still holds in `lockstep-repair` and `double-dip` at 600 nodes. |
| Goodput after a pause is excused by all disk time of repair and rebalancing | **Narrowed** to 15%, and to time that tenants had used | Repair fills idle time, so on a half-idle cluster the checker would have accepted half the goodput. Only the floor contradicts the 90%. |
| The burst allowance of a tenant whose limit is near its reservation is up to four stripes | Stays | The promise only bounds it from below, and it is published. The gateways and the checker share the function, so a test now fixes its values. |
| A lowered limit applies after 1 s | Stays | That is the published time for a policy change. |
| The ideal server stops in a total outage, and such a window is owed whole requests | Stays | The promise excuses those requests, and the tenant is not backlogged through the window. |
| A shed tier is owed its rate 2 s after a recovery | Stays | The promise allows 10 s, and the same change made the rule for unnamed tiers stricter. |
| Weights are not checked while the status is `degraded` | Stays | A status that is wrongly `degraded` breaks that promise instead. |
| Weights leave out a tenant that reaches 95% of its limit in one window | Stays | It is not below its limit for the period. |

The two stricter rules broke 3 more of `qos_campaign`'s seeds 1 to 200:

| Seed | Result | Cause |
|---|---|---|
| 53, 164 | One disk gave repair 13.9% and 13.3% | The wait covers a part of the window, on disks whose I/Os take up to 90 ms. The floor's rate has a margin for one I/O in 10 s, not in 1 s. |
| 158 | Goodput of 87% | Repair starts inside the measured second, and catches up at up to three times its floor. |

The causes are read from the scenarios and the class tree; they were not traced. With less credit at the start of a repair
([33](033-saturation-after-a-stall.md)), seed 158 passes, and seeds 53, 94 and 164 break the floor at 14.2-14.7%. That is not
fixed: it needs repair to run ahead of reservations at the start of each wait, which would lengthen the tenants' tail.

## Tests

| Weaker than before | Now |
|---|---|
| Repair's mean share under 20% beside a steady tenant had become a bound of 35% for one disk | Both are asserted. |
| A p99 under 100 ms with a blackholed node had become a ratio to a stopped node | Both are asserted. |
| The small form of `sold-out` had 100 MB per node instead of 250 MB, and a third of the keys per disk | Restored. Over seeds 1 to 10 `reservation` holds in 9; seed 9 has one tenant at 19.2 units of 21.2. |
| tierq's side of `lockstep-repair` had a sixth of the baseline's data, hence shorter shards | Both have 600 MB: 1.22× against 10.95×. The baseline with its default slices has 9.0×, so `slice=1MiB` adds little. |

Two gaps were closed. No test required reservations or weights in `double-dip` with lost feedback; they hold on 40 nodes and
break on 14, the only sizes tried. No seed of the campaign exercised `degraded`; five with a brownout now do.

## Still not asserted

- `sold-out`: `weight`, which breaks, and the 2× bound on p99 during the repair and in the first 4 s. In a variant with fewer
  keys, the tenant whose reservation triples was 0.5% short in the window that ends 0.4 s after the change.
- `lending`: lending inside a tier shows as latency only. Spare throughput follows weights across tiers.
- The campaign's tested seeds are seeds that pass. With a brownout, seed 6 of the first 8 breaks `degraded`.
