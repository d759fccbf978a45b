# The ratio to the baseline, and 120 and 600 nodes

## The ratio cannot reach 0.45 at this load

No order at the disks makes a read faster than it is without any repair. So the p99 before the fault, divided by the baseline's
during repair, bounds the ratio. One run each at size scale 256, at about equal repair rates; ms, at GB/s.

| | `tierq` | `dmclock-select` | Ratio | Without repair | Bound |
|---|---|---|---|---|---|
| `node-loss.toml`, real processes, host B, 17 s; the baseline's slice is 512 KiB | 6.0 at 10.6 | 8.8 at 10.8 | 0.68 | 4.6 | 0.52 |
| The same in the simulator, 14 s | 3.5 at 9.8 | 6.2 at 9.5 | 0.56 | 2.7 | 0.44 |
| `node-loss-80.toml`, simulator, 14 s | 4.9 at 5.6 | 8.1 at 5.8 | 0.60 | 3.8 | 0.47 |
| `node-loss-hdd.toml` without the tiers' limits, simulator, 35 s | 35.1 at 2.3 | 42.5 at 2.4 | 0.83 | 19.2 | 0.45 |

"Without repair" is the lower of the two policies' p99 before the fault. On real processes it is the gateways' own 4.4 ms and the
client's hop, and in the second row it is an earlier figure, since these short runs start with a transient.
A ratio of 0.45 would need repair to cost nothing. It cannot: a slice that moves 10.6 GB/s holds a disk for 2 ms or more, on a third
of the disks at any time. [450](450-the-tail-at-the-disks.md) has the orders that were tried.

With its limits, `node-loss-hdd.toml` gives 58 against 1,517 ms. That says nothing about repair: the baseline has 1,110 ms before
the fault, which goes with the limits, and breaks `reservation`.

The baseline's default slice of 384 KiB repairs 6% slower than `tierq`, so compare with `dmclock-select:slice=512KiB` too.

## 120 nodes

`node-loss-120.toml` cut to 13 s, real processes on host B, 65,700 requests/s, one run each, all promises held. The aim is three
times the simulator's 3.55 ms, or 10.7 ms.

| | Stripe p50, p99, p99.9, ms | Packets | CPU, µs |
|---|---|---|---|
| With [450](450-the-tail-at-the-disks.md) and late replies, beside 40 s of steal | 14.1, 479, 2,686 | 11.3 | 390 |
| The same with nodes at 400 µs, on a quiet host | 7.0, 15.4, 27.1 | 16.5 | 416 |
| **Calls spread over four passes** | **6.3, 12.5, 21.5** | 15.1 | 414 |

The machine has no slack: 414 µs are 27 of the 29 cores that the clients leave. A request's 21 messages take 15 packets, a send costs
10 µs, and a gateway's round over 120 nodes takes up to 3 ms. Only fewer messages would help much, and [303](303-what-bounds-a-request.md)
says what stands in their way.

## 600 nodes

`node-loss-600.toml` with disks for 35,000 requests/s (`io_time = "28.5ms"`, `bandwidth = "3.509MB/s"`), cut to 20 s, real processes on
host B at size scale 1,024. The fix of [302](302-batch-interval.md) works: it serves 35,240 requests/s at 708 µs, with 13 packets each.
But ten tenants fell short of `reservation`, by up to 1.4%, and the p99 rose from 333 to 720 ms during repair. That run preceded
the order of arrival on slow disks. A gateway's round over 600 nodes takes 18 ms.
