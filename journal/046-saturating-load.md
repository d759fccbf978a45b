# What `load = "saturate"` sends

## Problem
A saturating tenant must always have a backlog, whatever its share turns out to be, without swamping the machine.

## Options
1. Open-loop arrivals at the cluster's capacity. With 3,000 such tenants that is 3,000 times the capacity. Not built.
2. A fixed number of outstanding requests, in proportion to each tenant's fair share. A FIFO disk serves closed loops in
   proportion to their windows, so FIFO would pass the `weight` check. Not built.
3. A window that starts equal for all tenants and adapts to a target latency. Chosen.

Each success changes the window by 0.25 × (1 − latency / target), and by −0.5 at most. The scheduler sets the rate, and
the window follows it.

A closed loop slows down with the system, so a starved tenant would stop looking backlogged to a checker that simulates
an ideal server. The generator therefore runs that ideal server itself, and adds requests beyond the window whenever its
backlog falls below 150 ms.

## The target
Simulator, 12 nodes × 3 disks (3 ms + 50 MB/s), six tenants with weights 1 and 4, uniform keys, size scale 256, one run each:

| Target in I/O times | Utilization, tierq | Utilization, fifo | Most queued, tierq | Most queued, fifo |
|---|---|---|---|---|
| 10 | 98.7% | 89.9% | 320 | 245 |
| 25 | 98.7% | 95.3% | 505 | 952 |
| 50 | 98.7% | 96.4% | 747 | 1,712 |
| 100 | 98.7% | 97.7% | 1,294 | 2,992 |

The `weight` promise asks for 95%. At 100 the load itself is clearly not what limits a policy. With every target, tierq
held `weight` and fifo broke it, so the check can fail.
