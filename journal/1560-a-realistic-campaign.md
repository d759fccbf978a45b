# A realistic campaign

All figures are from the simulator.

## Problem

311 of 1,000 campaign seeds broke a promise in 0.6.0, and no change of the scheduler moved that count. Half of the seeds had a tenant that reserved
less than one request per second. Over half of the shortfalls were one request, and a margin of -100% did not tell them from a miss of hundreds.

## Decision

The old draws stay byte for byte as `stress` (compared for seeds 1-400). `realistic` shares their faults, schedules and clients, and differs in these draws:

| Draw | Reason |
|---|---|
| A group has at most as many tenants as leave the smallest 10 requests/s at its mean price. A policy change keeps that bound. | Raising reservations instead would change the total. |
| Disks of 0.5-2 ms in a fifth of the small seeds, on few nodes | A run costs about 100 µs of CPU time per I/O unit. |
| Every tenth seed has 300-1,500 tenants on 200-500 disks, with at most 60,000 I/Os per second | The same cost. So no large seed has disks under 4 ms, which is a gap. |
| 15% of the sold-out seeds add nodes around a disk's failure. In 10% of all seeds, processes pause repeatedly and every client retries at once. | Independent events rarely coincide like this. |

A miss is counted in the tenant's largest requests. The largest miss is often in another tenant or window than the worst margin.
`--timeline` prints each group's service beside the disks' time, and found every cause in [1561](1561-why-shedding-failed.md) and [1562](1562-why-the-repair-floor-failed.md).

## 0.6.0 on seeds 1-200

42 seeds break a promise, among them 10 of the 20 large ones. The run took 6,365 s of CPU time.

| Promise | Broken | Exercised |
|---|---|---|
| `reservation` | 30 | 193 |
| `degraded` | 11 | 68 |
| `overload` | 7 | 30 |
| `weight` | 7 | 45 |
| `repair_floor` | 2 | 82 |
| `answered` | 1 | 200 |

The generator does not leave out scenarios that no scheduler can serve, such as a brownout beside empty disks.

## A measurement error

Stress seed 40639 passed `limit` by 0.35% only in the record. The gateway listed an upload's stripes in order of completion, and the load generator priced them in order of
index. Sorting the list would still misprice a failed upload, which leaves gaps, so each entry now has its index.
