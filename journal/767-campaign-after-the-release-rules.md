# The campaign after the fixes of 760 to 765

Seeds 1-400 of `qos_campaign`, under the same checkers and load. The machine had time for no comparison per fix.

| | Seeds that break a promise | `reservation` | `degraded` | `weight` | `overload` | `limit` | `repair_floor` | `isolation` |
|---|---|---|---|---|---|---|---|---|
| Before | 119 | 77 | 31 | 22 | 3 | 1 | 2 | 2 |
| With 761, 762 and the first version of 760 | 119 | 76 | 32 | 22 | 3 | 1 | 2 | 2 |
| With all, and the gateway's fixes for overload | 113 | 73 | 30 | 19 | 4 | 2 | 1 | 1 |

The last row mends 22 promises and breaks 14, which is a small gain and partly chance: the campaign rarely draws these bugs' triggers.
It predates the last version of the rule for a pause of all nodes, and the stricter checkers.

- Seeds 189 and 194 break `reservation` through the release of expiring requests, and hold it without that rule. In 194, 30 tenants
  are short, by up to 45%. I did not trace them. The rule stays for the seeds that it mends, such as 22 and 47.
- Seeds 21 and 338 pass a limit by 0.01% and 0.8%, also with the new release rules switched off. The first window ends just after a raise,
  and the second follows the return of two nodes with old disks. Neither is traced.
- `SoldOut/2` missed its p99 by 2% in one of my builds. It is the third-worst of about 200 requests, and stays as marginal as in
  [661](661-margins-of-the-gating-simulations.md).
