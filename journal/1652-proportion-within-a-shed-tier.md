# The proportion within a shed tier

All figures are from the simulator, on modeled disks.

**Problem.** With the changes of [1561](1561-why-shedding-failed.md), `mixed-prices.toml` still broke `degraded` for some seeds: a small tenant got 97.6% of its reservation, and its tier 85.1%.

**Cause.** The order within a tier counted only the service beyond the reserved releases. It assumed that those are in proportion. They are not: a release up to one request ahead of the rate, or one that a short window forces,
is reserved too, and a small tenant gets relatively more of them.

**Change.** While a tier is shed, its order counts all service. Reserved releases then advance the tags even while the tier gets no room, so the tier's time follows its smallest tag. Otherwise a tenant that
becomes backlogged would start far behind the others, and take all of the room.

Margins of `degraded` for four seeds each; a dash means that it held. The last three scenarios have many tiny tenants in a brownout.

| Scenario | Before | After |
|---|---|---|
| `mixed-prices` | -0.47, -, -, - | -, -, -, - |
| `shedding-proportion` | -0.26, -0.06, -0.19, -0.24 | -0.09, -, -0.19, - |
| `shedding-order` | -0.65, -0.38, -0.62, -0.79 | -0.02, -, -, -0.01 |
| `degraded-backlogged` | -0.08, -0.01, -0.03, -0.03 | -0.09, -0.01, -0.01, -0.03 |

The remaining misses of the proportion are two or three requests. The last scenario fails for another reason: tenants are under one request short in three of its runs. Its first run now also misses
`repair_floor`, by 0.3% of the floor at one disk.
