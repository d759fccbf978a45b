# The result, the ratio to the baseline, and 120 and 600 nodes

## The result

`node-loss.toml` cut to 17 s with the kill at 3 s, real processes at size scale 256 on 32 cores of host B
([302](302-batch-interval.md)), the code of cfa71ff with timing probes, in this order. All promises held. Before [450](450-the-tail-at-the-disks.md)
and [451](451-batching-and-the-tail.md), one such run had 7.3 and 9.3 ms, 8.1 ms for writes, 10.8 GB/s and 266 µs.

| | Stripe p99; p99.9, ms | Writes' p99 | Repair, GB/s | CPU, µs | Steal, s |
|---|---|---|---|---|---|
| `tierq` | 7.1; 9.0 | 9.2 | 10.2 | 248 | 4 |
| `dmclock-select:slice=448KiB` | 9.9; 13.5 | 10.4 | 10.2 | 246 | 11 |
| `tierq`, with a round in one pass | 7.1; 8.8 | 9.4 | 10.2 | 249 | 1 |
| `tierq` | 6.2; 7.3 | 7.8 | 10.5 | 229 | 0 |
| `dmclock-select:slice=448KiB` | 8.3; 11.1 | 8.4 | 10.4 | 241 | 0 |
| `tierq` | 6.1; 7.4 | 7.6 | 11.1 | 232 | 0 |

So 6 ms and 200 µs are both missed on this host, the first narrowly, and the ratio is 0.72-0.75. The host was slower during the
first three runs. At 18 nodes, spreading a round over four passes has no gain that one pair of runs can show.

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
| The same at cfa71ff, on another machine | 8.2, 14.2, 18.9 | 13.2 | 406 |
| That, with eight gateways instead of six | 8.5, 20.2, 80.3 | 15.8 | 419 |

The machine has no slack: 414 µs are 27 of the 29 cores that the clients leave. A request's 21 messages take 15 packets, a send costs
10 µs, and a gateway's round over 120 nodes takes up to 3 ms. Only fewer messages would help much, and [303](303-what-bounds-a-request.md)
says what stands in their way.

## 600 nodes

`node-loss-600.toml` with disks for 35,000 requests/s (`io_time = "28.5ms"`, `bandwidth = "3.509MB/s"`), cut to 20 s, real processes on
host B at size scale 1,024. The fix of [302](302-batch-interval.md) works: it serves 35,240 requests/s at 708 µs, with 13 packets each.
But ten tenants fell short of `reservation`, by up to 1.4%, and the p99 rose from 333 to 720 ms during repair. That run preceded
the order of arrival on slow disks. A gateway's round over 600 nodes takes 18 ms. A run at cfa71ff had 107 s of steal: it served
the rate too, with 736 and 851 ms, and 141 tenants fell short by up to 9.8%. So the scenario keeps its slower disks.
