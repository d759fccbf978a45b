# 140. The tail of a repair

All figures are from the simulator, one run each.

## Problem

`node-loss-600.toml` broke `repair_floor`. Of its 1,200 slots, 51 were left 8 s into the repair, and the last took another
9 s, while their disks gave repair 2-10%. [86](086-node-loss-at-600-nodes.md) guessed a hot target. The arithmetic agrees: a
target that hot keys saturate gives repair only its floor, and its group then averages 7/9 of that at best.

## Causes and changes

| Cause | Change |
|---|---|
| Targets were chosen by slot count alone | Disks report the speed that their tenants leave to repair. One below half the median is the last choice, and ties go to the fastest disk with the fewest sources. |
| A source's quote ignored its tenants' load and the size of the shard, so a slow disk with an empty queue won | The quote is the backlog and the shard at that speed. |
| A disk served the slices of its repair I/Os in turn. A target's three reads ended together, and its sources idled while it wrote. | The I/O with the highest response ratio goes first, so one finishes before the next starts. |
| The fullest group has two to three times the mean number of objects, and advanced at the same pace as the others | A read's weight is the square of its target's remaining time. |
| A finished group stayed pending until the next heartbeat | The node sends one at once. |
| One worker restored all stripes of an object in turn. This, not a slow disk, left `archive-growth.toml` at 4% for 7 s. | Workers share a key's stripes. |
| A target that slowed down kept its slots | The leader moves them, at most twice. The new target decodes if the copy would take twice as long. |

These were made together, so their separate gains are not known. Source spreading, from [80](080-full-target.md), was measured by itself.

| Fault to full redundancy, s | Before | These changes | With source spreading |
|---|---|---|---|
| `node-loss-600.toml` | 18.7, broken | 10.9 | **9.7** |
| `huvela.toml` scaled to one disk per node, 20 times slower, with 12.5 objects per group | 23.9 | 18.8 | It needs several disks per node. |
| The same with six disks per node, 120 times slower | not run | 28.2 | **26.4** |
| `lockstep-repair.toml` | 59.6 | 57.8 | |

The price is a denser repair. The stripe-read p99 during repair rose from 456 to 483 ms in the first row, and from 75.9 to
80.4 ms in the second. In the last, the worst window fell from 1.40 to 1.33 times the p99 before the fault.

## What gained nothing

- **4 or 6 workers per target.** The second row stayed at 18.8 s. The busiest sources and the fullest group bound it.
- **More than idle gaps for a lagging target** was not built. Its tenants' load is reserved, so the time would come out of
  reservations. Not choosing that disk is free.
- **Strict priority for the longest backlog** was rejected on paper. With backlogs of hours, the others' reads would time out.

## A regression: finishing together on saturated disks

When all targets finish together, every disk stays pending while the queues drain. The 40-node form of `double-dip.toml` then
averaged 14.3% in a late window. The disks that still have I/O waiting get no credit from [63](063-repair-on-saturated-disks.md),
because they never idle, so only the leader can know. It now multiplies the floor by the square of the pending disks over the
disks that report repair I/O. The same run held, and ended 5 s earlier.

At first that also applied to a repair's first sample, when hardly any node has reported. The share was then at its maximum
for a second, and the stripe-read p99.9 of a shortened `node-loss.toml` rose from 4.2 to 9.3 ms. Without that sample it is 4.1 ms.

## Not measured

`huvela.toml` itself. On a machine with a load average of 50 to 140, a run covered 9 of its 30 s in an hour, and was stopped
before the fault.
