# Three bugs of the quota claims stay open

Known from [766](766-limits-near-the-reservation-stay-open.md) and [961](961-raised-and-lowered-limits.md). This entry is an argument: I built
none of the designs below.

## Three rolled-back members, and a restart with six stores

Suppose that limited tenants are served while *w* of a group's 9 members answer, and again as soon as *k* stores have restarted. Today *w* is 5
and *k* is 7. Compare two histories:

1. The other 9 − *w* members are paused, and the tenant completes its whole quota. Everything stops. Those 9 − *w* restart, and with them
   *k* + *w* − 9 of the others, on copies of their stores from before the load.
2. The tenant sends nothing. Everything stops, and the same *k* members restart.

The restarted processes have the same state in both, and no clock survives a restart reliably. The limit forbids service in the first, and the
reservation demands it in the second. So **no protocol keeps both through *k* + *w* − 9 rolled-back members.**

| Test | Demands | With *w* = 5 |
|---|---|---|
| `KnownIssueQuotaClient.TheLimitHolds*` | The limit with 7 stores, 3 of them rolled back | Stops limited tenants for 13 s after a restart with two nodes down |
| `KnownIssueLimit.ALimitedTenant*` | Service with 6 stores | Breaks the limit with 2 rolled back, which `LimitTest.HoldsWhenTheMembers*` forbids |

Only a larger *w* escapes. With 6, either bug can be fixed, but not both; with 7, both can. Every limited tenant of the group then gets nothing
whenever four members, or three, are down or cut off, for as long as that lasts and without any restart. That is worse than either bug.

## A burst before a lowering

Entry 961 says that no gateway can keep this bound. That is true only once the burst has happened. A lowering can come at any time, so the bound
requires that a tenant *always* completes at most *L* × (*d* + 1 s) + *B* in any interval of length *d*. That also suffices, because completions keep
their fraction of the quota when it shrinks. The sequencer paces about so, but the claims bound only whole windows.

| Design | Why not |
|---|---|
| Each gateway keeps its own short intervals in proportion to its claim | A gateway that takes over a tenant's load needs most of the quota within seconds, while the previous one still holds it. That breaks reservations. |
| The members sum the claims for each of their 20 steps | Sound, but another protocol: new totals, a new model, and every step renewed twice a second. It also forbids catching up after a stall. |
| The command is acknowledged 10 s after the change | It changes no completion, only what is judged. |

**So this one can be fixed, by the second design, and is not.** Test: `KnownIssueQuotaClient.ALoweredLimit*`.
