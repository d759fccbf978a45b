# Deadlines of a server at the reserved rate

## Problem

Version 0.4.0 broke a promise in 161 of seeds 1-400, and most were untraced. I logged the arrival, release, tags, queue lengths
and end of every request, and read about 70 broken seeds. All figures are from the simulator.

A disk knew four classes of deadline, which said who was favoured but not when a request was owed. Three faults followed:

- A tenant's spare requests waited at a disk while its gateway queue was empty, so its reservation was unused and it fell short.
- Hundreds of tiny tenants that start together each had strict priority for their first requests. That filled every queue with
  17-39 I/Os ahead of the large tenants.
- A spare request became due after a quarter of its timeout, and then ranked with reserved work.

## Decision

The sequencer keeps one more number per tenant: what a server at the reserved rate would still have to do of the released work,
never more than is in flight. A request is due when that server would finish it. Such deadlines ask for no more than the sum of
the reservations, whatever is released early, so earliest-deadline order can meet them.

I considered releasing by the same number, in place of the bucket. It fails when CPU time is short: spare requests that wait and
are then refused keep the number high, and the tenant never gets a reserved release. It was not built.

## What failed on the way

| Attempt | Result |
|---|---|
| Cap a reserved deadline at 8 I/O times, and a spare one at 32 | 70 of 200 seeds broke, against 72 before any change. A cap is a false deadline: the floods came back, with latencies of 900 ms. |
| Serve a spare request first when it is about to expire | A tenant with a timeout of 1 s starved the others at the disks: 4,577 spare units for a share of 2,098. A short timeout may now gain at most 32 I/O times. |
| Serve reserved requests only when they are nearly due | Repair took 24-45% ahead of them, and the backlog never drained in a sold-out cluster. Reserved requests always precede background work above the floor. |
| Priority as a head start of one allowance | The p99 of a small tenant inside its reservation rose from under 10 to 55 ms. Priority is strict again, but the tenant must have saved the price. |
| Overdue spare requests always ahead of background work | Repair got 16% where its deadline needed 20%. |
| Never | A tenant with 64 MiB objects fell 8.5% short, since stripes complete in order. So a spare deadline also counts the tenant's queue, unless replies wait for each other. |
| Overdrafts only within the limit's bucket | The p99 wait of small tenants at 55% of their limits rose from 3 to 235 ms. A burst may use half of the limit's excess over the reservation. |
| A rounding rate of one request per window | `weight` broke in all 9 runs of `sold-out.toml`, against 1 with half a request. |
| Queues of up to 24 I/Os everywhere | `remote-site.toml` kept its disks 95% busy, but shares broke on uneven disks. The bound now rises only with the work on the network, and that scenario stays at 92-94%. |
| No refusal within one latency of the reservation | After a pause the latency is seconds, and gateways held 25,000 requests. Removed. |

## Other faults that the traces showed

| Fault | Effect of the fix |
|---|---|
| Reads and writes were hedged after 64 I/O times, even if they were not due for seconds. That wasted 3-4% of a sold-out cluster. | With 8 ms disks, 2 tenants of `sold-out.toml` fall short instead of 35. |
| The latency estimate started at one I/O time and needed hundreds of samples. Requests were released too late to finish. | With 16 gateways and a limit equal to the reservation, the worst window rose from 7,173 to over 10,000 units. |
| Any lookup 2.5 ms slower than the mean counted as a stall, and such requests passed at a quarter of a window per latency. | Separate machines refused 1.5 million requests in 40 s at 63% load. See [480](README.md#scale). |
| Reads of a tiny tenant were released four at a time at an estimate of 1 unit, and cost 6-21. | They look up first. Not measured by itself. |
| The rule for a window's last request also fired after idle time, and skipped windows that lacked two requests. | Not measured by itself. |
| Merged reads and combined writes wait in no queue, so the window grew without bound. | One tenant's spare service fell from 2.0 to 1.2 times its share. |
| A silent sequencer left each gateway an equal part of the limit. | The shortfall in seed 177 fell from 25% to 1%. |
| Rebalancing kept 5% of the disks in a degraded cluster. | Gateways now tell the disks. Seed 82 holds. |

## Two faults of the measurement

- `load = "saturate"` aimed at a latency of a quarter of the timeout, which is less than that of saturated 25 ms disks. Such tenants
  had nothing waiting, so weights could not act. It now aims at two thirds, and adds 25 round trips of a slow network.
- The checker's ideal server went on serving requests whose clients had timed out. Any refusal before a pause in demand was then a
  broken promise.

Together they mended 13 of the 72 broken seeds in 1-200, with no change to the scheduler.
