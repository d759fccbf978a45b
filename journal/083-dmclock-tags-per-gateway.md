# dmClock with one set of tags per gateway

All figures are from the simulator, one seed, size scale 256. Latencies are the stripe-read p99 during repair, in ms.

## Problem

Four gateways reported overlapping periods of service to one limit tag, which delayed small tenants far below their limits
([15](015-version-0.1.0.md)). That made the baseline four times worse than it need be.

## Tags

A disk now keeps tags for each gateway of a tenant, with an equal part of its rates. The part is one over the number of the
tenant's gateways that the disk has heard from in 10 s. A configured gateway count was rejected, because it would give a
tenant that uses one gateway a quarter of its limit. The count is too low for small tenants, which loosens their limits;
dmClock breaks `limit` either way.

| `node-loss.toml`, 45 s, slices of 1 MiB | p99 | p99.9 | Write p99 | Repair, GB/s | `reservation` |
|---|---|---|---|---|---|
| Tags per tenant | 110 | 537 | 43.6 | 5.64 | broken |
| **Tags per tenant and gateway** | 27.5 | 40.0 | 21.2 | 5.64 | held |

## The slice size

The rule is the highest repair rate whose p99 is within 10% of the best. Cold shards have 2 MiB.

| Slice | Reference: p99 | Repair, GB/s | Hard disks: p99 | Repair, GB/s |
|---|---|---|---|---|
| 256 KiB | 24.6 | 4.54 | 257 | 0.62 |
| 512 KiB | **25.1** | **5.24** | 257 | 1.00 |
| 1 MiB | 27.5 | 5.64 | 257 | 1.43 |
| The whole shard | | | **258** | **1.87** |

Twice the default slice is 512 KiB on the reference disk and 3.2 MB on a hard disk, so one factor picks both.

## The hedge

The hot disks set the tail, and the hedge bounds it. [05](005-tuning-the-baselines.md) had not tried longer delays, and I
expected a shorter one to win with the new tags. It does not: it spends the budget on reads that were about to finish.

| Assumed wait, in I/O times (22 s runs) | 4 | 6 | **8** | 12 |
|---|---|---|---|---|
| p99 | 33.3 | 28.2 | 25.0 | 29.2 |

## The repair floor

The misses are in the last window of the repair, where many sources and targets have no I/O queued, and a class that is
limited to its share cannot make up for them.

| Worst window, % of the disks' time | Share 16% | 16.5% | 17% |
|---|---|---|---|
| Reference, 512 KiB slices | 14.85 | | |
| The same with a tenant's burst allowance for the repair class | 14.91 | | |
| Hard disks | | 14.94 | 14.98 |
| The same with the allowance | 14.85 | | just under 15 |

No variant keeps the floor to the end, and 17% with the allowance raises the p99 on hard disks from 263 to 270 ms. So the
share stays at 16%. The allowance stays too, as the same rule that tenants have; it costs 2% of p99 (25.7 on the whole
scenario). `dmclock` misses the floor by 0.1-0.15 percentage points.
