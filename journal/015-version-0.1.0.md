# Version 0.1.0

The tag `v0.1.0` is commit `8d2214dd008f1f7a66d44c30c0437548f0589d6d`. Later versions are measured against it. Its sources and
scenarios equal those of `3d7cb4c`, on which these figures were taken.

## Figures

`tierq bench scenarios/node-loss.toml --policy P`, real processes, 32 cores, tmpfs, size scale 256, in this order. Steal is
the CPU time that the host took during the run, of about 2,600 core-seconds.

| Policy | Steal, s | Stripe-read p99 before, ms | During repair | Worst window | Repair, GB/s | CPU, µs |
|---|---|---|---|---|---|---|
| tierq | 17.5 | 10.0 | 10.7 | 12.7 | 9.25 | 261 |
| dmclock | 10.5 | 18.0 | 148 | 232 | 5.55 | 254 |
| throttle | 23.9 | 9.6 | 21.6 | 29.1 | 4.40 | 250 |
| tierq | 16.6 | 9.8 | 10.0 | 11.2 | 9.27 | 255 |
| dmclock | 4.9 | 17.5 | 134 | 217 | 5.43 | 251 |
| dmclock-select | 2.6 | 8.3 | 83 | 143 | 4.37 | 248 |
| tierq | 3.4 | 8.6 | 9.3 | 10.5 | 9.21 | 246 |
| dmclock | 3.7 | 18.2 | 149 | 237 | 5.43 | 252 |

On a second machine, with the same batching, tierq had 20.0, 28.3 and 12.1 ms against dmclock's 174, 126 and 197 ms while
the host was busy, at 298-308 µs. With no steal it had 9.3 ms at 286 µs. One run with passes 200 µs apart had 7.9 ms at
311 µs, so the short runs in [13](013-cpu-per-request.md) may have hidden a cost of 400 µs in the tail.

## Where that leaves the targets

| Target | Result |
|---|---|
| p99 at most 10 ms, and 5 ms as the goal | Missed in two of three runs, by 0.7 and 0.02 ms. The goal is far. |
| A third of dmClock's p99 | 1/14, or about 0.28 against dmclock without limit tags. See below. |
| Twice dmClock's repair rate | Missed: 1.7. It is 2.1 in disk time, but dmclock's 1 MiB slices move more bytes. |
| CPU at most 300 µs, and 150 µs as the goal | 246-261 µs on one machine, and 286-308 µs on the other |

## Why dmclock's tail is so long

The sweep in [05](005-tuning-the-baselines.md) gave 24-26 ms, in simulator runs cut to a few seconds of repair. The whole
repair on real processes gives 134-149 ms. Slices of 256 and 512 KiB gave 136 and 169 ms, so the slice is not the cause. My
guess was hot data shards, but `dmclock-select` avoids those and still has 83 ms, while `throttle` reads them and has 22 ms.

The history of a 30 s run of `dmclock-select` showed it. Requests slower than 80 ms belonged to small tenants, and their
number per 3 s grew with time: 8, 39, 64, 162, 249, 503, 600. A gateway's delta is all service since its last visit to that
disk, which for a small tenant is tens of seconds. Four gateways add overlapping periods to one limit tag that has only one
second of credit. Short runs cannot show this, which is why [05](005-tuning-the-baselines.md) cleared the limit tags.

| `node-loss.toml` without the tiers' limits, one run | Stripe-read p99 during repair | Repair, GB/s |
|---|---|---|
| dmclock | 35.4 ms | 5.46 |
| dmclock-select | 20.0 ms | 4.42 |

These are the paper's tags with several clients per tenant, but a careful operator would give each gateway its own tag and
a part of the limit. That is not built, and the slice sweep should be repeated on whole runs after it. Until then the
ratios to quote are 3.3-3.8 against dmclock without limit tags, and 2.0-2.3 against `throttle` at 2.1 times its repair
rate. Each of those baselines ran once, the first on the second machine.
