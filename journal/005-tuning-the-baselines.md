# Tuning the baselines

[83](083-dmclock-tags-per-gateway.md) replaces the slice size and the share chosen here.

All figures are from the simulator, one seed, size scale 256: `node-loss.toml` (216 disks, 60,000 requests per second,
Zipf keys) cut to 6-17 s, with the node killed early. They are p99 in ms during repair.

## The problem

`dmclock` had a stripe-read p99 of 129 ms in one such run and 68 ms in another, and gave repair 14.9% and 15.1%. A
queueing model with uniform keys gives it 12 ms. A comparison with a baseline that we had broken would mean nothing.

## The causes

The first guess was the limit tags: four gateways report to one tag, so their deltas arrive in lumps that could delay a
tenant far below its limit. These short runs do not show that, but whole runs do ([15](015-version-0.1.0.md)). This table has the p99 of all requests, 2 s into the repair.

| Variant | p99 |
|---|---|
| `dmclock` | 33 |
| Without limit tags | 32 |
| Without limit and weight tags | 31 |
| `throttle`: order of arrival, the same repair rate | 13 |

Two causes remain.

1. **Reservation tags are a priority order.** A disk that holds a hot key's data shard is nearly saturated, and there a
   request that is beyond its reservation waits until no tag is due. That is dmClock as published, so it stays. It also
   means that `throttle` has the shorter tail, and belongs in every comparison.
2. **The hedge came late, which was our fault.** A read was hedged after three times its disk's quoted wait. That suits a
   reader that has chosen the shortest queues, but a reader of the data shards then waited longest at the hottest disk.
   For the sixth data shard it had no quote at all and assumed 40 ms, which made the delay 127 ms.

Such a reader now assumes one fixed wait. A short one spends the hedge budget of 2% on reads that were about to finish.

| Assumed wait | Hedged after | Stripe-read p99 |
|---|---|---|
| The quote | up to 127 ms | 68 (a longer run) |
| 0 | 7 ms | 39 |
| 4 I/O times | 13 ms | 29 |
| **8 I/O times** | 19 ms | 23 |

Longer waits were not run: at 23 ms the p99 is already the delay plus one read.

## The slice size

The rule is the highest repair rate whose p99 is within 10% of the best. Cold shards have 2 MiB, and the share is 16%.

| Slice | Stripe-read p99 | Repair traffic, GB/s |
|---|---|---|
| 256 KiB | 23.6 | 2.9 |
| 512 KiB | 24.0 | 3.5 |
| **1 MiB** | 25.6 | 3.9 |
| 2 MiB | 35.5 | 4.4 |

The runs are short, so these rates compare only with each other. With the hedge after 13 ms, slices of 64, 128 and
256 KiB all gave 29.2-29.3 ms at 1.9, 2.7 and 3.0 GB/s. The hot disks set the tail until a slice is about as long as
their queues. With uniform keys a smaller slice would win, so use `dmclock:slice=256KiB` there.

## The share

A disk has no repair I/O waiting for part of the time, and a paced class cannot make up for that. A share of 15.5% gave
14.9-15.1%, so the default is 16%.
