# Three bugs of limited tenants stay open

**A limit near the reservation.** Both test scenarios have an allowance below two of their largest requests, where
[421](421-claims-under-an-equal-reservation.md) shows that a completion has to be replaced at the instant at which it leaves the window.
In the traces, the replacing reply came 5-40 ms late, after a hold for quota. I tried two rules:

- **Hold:** the sequencer makes no unforced release that leaves the quota less than one more request.
- **Fit:** a grant carries the free quota, and the client prefers a request that fits into it.

| Short tenants | `full-quota.toml`, of 300, seeds 1-3 | `equal-limit.toml`, of 20, seeds 1-2 |
|---|---|---|
| Unchanged | 2, 4, 3 | 18, 19 |
| Hold | 16, 27, 44 | 19, 20 |
| Fit | 2, 3, 0 | 19, 17 |
| Both | 3, 26, 42 | 19, 19 |

Holding turns paced releases into forced ones, which come in bunches and leave the window together. Neither was kept. With an allowance of
2 s, `equal-limit.toml` holds.

**A restart with six of a group's nine stores.** A claim is on five members, so six include only two that have it, and the protocol tolerates
two stores that were rolled back. The missing claim could be the whole quota. Serving before it has expired would weaken the limit, which
outranks the reservation, so I changed nothing.

**A gateway without the new tenant table.** Waiting for the table without a bound would stop all its limited tenants while the controllers are
down. The fix is to pass the limit on with the claims, which I did not attempt.

Tests: `KnownIssueScenario.ALimitEqual*`, `test_early_releases_*`, `KnownIssueLimit.*`.
