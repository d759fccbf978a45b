# 106. Five new scenarios

## Problem

The scheduler was developed against the shipped scenarios. Five new ones were written from the file format alone, and not
changed after their first run. Short variants then probed what they suggested. Each figure is one run. The real processes
shared 32 cores with other jobs, at load averages of 35-70 in the first runs and 25-50 in the second. The second results are in
`docs/scale.md` of version 0.3.0.

| Scenario | First run, simulator | First run, real processes |
|---|---|---|
| `flash-minimum` | nothing broken | nothing broken |
| `archive-growth` | `reservation` by 7.6% | `reservation` by 6.8% |
| `control-outage` | `overload`: goodput 89.3% | `answered`, `reservation` by 40%, `limit` by 1.5%, `degraded` |
| `rolling-pauses` | nothing broken | `answered`, 3 attempts |
| `oversold-restart` | `reservation` by 1.5% | `reservation` by 0.8% |

In the first real run of `control-outage`, the median latency was 100 ms and more instead of 3 ms, so it lacked CPU. Its `limit`
result is probably the client's delay in recording replies. It did not recur, and was not traced.

## Causes

| Symptom | Cause | Change | Result in the simulator |
|---|---|---|---|
| A bronze tenant was refused after a brownout | In a full queue a tenant had space for 100 ms of its reservation, less than a Poisson burst | Up to 1 s, falling as the queue grows by a quarter | held |
| Goodput of 89.3% | The checker expected a throttled tenant's whole demand while a gateway was down | Goodput and demand count up to the limit | held |
| The capacity halved after a pause of all controllers (real processes) | The leader kept its term and marked 21 of 30 nodes down, probably while they searched for it | 2 s of grace after a gap in its lease | not reproduced there; absent from the second real run |
| Repair at 1.6% of the disks' time | Its last groups had a slow disk as their target | Slow disks are the last choice | held if the disks slow down first; unchanged otherwise |
| Up to 23,432 queued requests | [107](107-queue-budget.md) | | |

With these changes, before the last step of 107, only `archive-growth` broke a promise in the simulator. Together with the changes of the same time to
the token pools and to repair, `control-outage` and `oversold-restart` are slightly short again.

## What failed

Large objects fell short of their reservations. The guess was the client's window of 8 stripes. A window that grew to 64
and passed a late stripe made it worse: from 12.9% to 14.4% short with objects of 256 MiB, and from 7.6% to 12.0% in
`archive-growth`. All stripes of an object share nine disks, and 8 stripes already saturate them. The change was dropped.
Spreading stripes over groups would change the stored format, repair and collection.
