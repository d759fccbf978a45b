# Repair in idle gaps, and arrival order on an uncongested disk

All figures are from the cluster model (`tests/qos_model`): 216 reference disks, 4 gateways, 300 tenants of Zipf size
with 60% reserved, uniform keys, 0.1 ms each way, no CPU cost. They are stripe-read p99 in ms, from one seed.

## The problem

Repair should take all idle time, add at most 30% to the tail, and never get less than 15% of a 10 s window.

## The floor

A bucket fills at a little over 15% and every repair slice drains it. Repair is forced only when the bucket is full, so
idle gaps normally pay for the floor. The depth is the trade-off: a deep bucket waits longer for gaps, but a window can
lose a whole depth. The rate is therefore computed from the depth and the longest service time seen, and is not a
constant: 15.8% on the reference disk, more on a slow one. A property test checks every window on random profiles.

A second threshold, at which repair passes spare but not reserved requests, was considered and not built. It would let
the debt build up behind reservations and then release slices back to back.

## A wrong guess: tag order is harmless when queues are short

The first version always served by tag. With a mean queue under one request, the order was expected not to matter. It
does. A slice collects two or three requests behind it, and the one with the latest tag is then overtaken again and
again by new arrivals, which also makes the wait that its gateway was quoted wrong.

| Case | By tag | Arrival order while uncongested |
|---|---|---|
| 62% load, no repair | 3.6 | 3.4 |
| 62% load, repair takes the other 38% | 6.0 | 4.4 |
| 80% load, no repair | 4.9 | 3.9 |
| 80% load, repair takes the other 20% | 8.5 | 4.7 |
| `hdd`, 62% load, repair | 50.9 | 29.3 |

A disk whose queue drains often meets every tag anyway, so it now serves in order of arrival. At first "uncongested"
meant only a short queue that drains often. On 18 saturated disks that flickered, and a tenant inside its reservation saw
5.9 ms against 2.2 ms on an idle cluster. The disk now also requires that no gateway has recently reported congestion,
which brought it under twice the idle figure.

## Slice size and share

| Slice | Repair bandwidth while it runs | 62% load | 80% load |
|---|---|---|---|
| none | | 3.4 | 3.9 |
| 128 KiB | 57% | 4.0 | 4.4 |
| **256 KiB** | 72% | 4.4 | 4.7 |
| 512 KiB | 84% | 5.3 | 5.3 |
| 1 MiB | 91% | 7.5 | 7.8 |

256 KiB is the largest that stays within 1.3 times the tail without repair. It is also one full shard, so a slice never
blocks longer than a tenant's own I/O can. On a disk with long seeks the slice grows until transfer equals seek time.

Capping repair at 30% instead of 38% gained only 0.1 ms (4.3 to 4.2), so there is no ceiling by default.

With no network delay the same runs gave 2.0 ms without repair and 2.9 ms with it. The 0.4 ms of round trips explains
less than a third of that difference; the rest is choosing shards by waits that are 0.2 ms old. That is the largest
remaining term, and it belongs to the read path, not to the scheduler.
