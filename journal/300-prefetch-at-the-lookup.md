# Hiding the second round trip behind the I/O

## Problem

A read is a lookup and then the shard reads. With no delay between processes, the stripe-read p99 of `node-loss.toml` during
repair is 3.7 ms; on real processes it was 7.0. The rest is hops: a read crosses its gateway three times and a node three
times, and each crossing waits for a pass of 0.25-0.4 ms. The second round trip also lets a disk that looked free start a
repair slice of 1.8 ms before the read arrives.

## Options

| Design | Verdict |
|---|---|
| Read six shards with the lookup, chosen without fresh quotes | Not built. It saves about 1.1 ms of hops, but [16](016-wait-forecast.md) loses 1.2-1.6 ms without announcements, and [18](018-probe-reject-or-tie.md) 1.7 ms without quotes. The gateway would also receive data before it knows the size, so before it has a buffer or has judged a condition. |
| The same for small objects only | Not built. It saves 0.6 of 10 calls, in packets that are sent anyway. |
| **Prefetch where the queue would drain within the round trip** | Chosen. The messages are unchanged. The second round trip runs beside the I/O, and nothing is sent before the gateway has its buffer and the true price. |
| Prefetch at all nine, and cancel the three longest waits | Built; see commit 48b39d1. |

The record still decides what is read: a claim names the version that the quorum confirmed, and gets a prefetched shard only
if that is the one. So the register's model is unchanged. Seeds 1-300 of the fault campaign pass with prefetches and ranges.

## Simulator

`node-loss.toml` with 6 disks per node, cut to 6 s, size scale 256, one run each. Every frame takes 0.3-0.7 ms, which stands
in for the passes. Latencies during repair, in ms.

| | Stripe p50, p99, p99.9 | Small p50, p99 | Write p99 | Tenants' disk time | Repair, GB/s |
|---|---|---|---|---|---|
| No prefetch | 5.94, 7.54, 8.27 | 4.57, 7.16 | 8.73 | 65.5% | 4.40 |
| If the quote, with announcements, is under a round trip | 5.60, 7.22, 7.98 | 4.30, 7.10 | 8.46 | 65.6% | 4.57 |
| If the queue alone is, stripes only | 5.16, 6.96, 7.60 | 4.76, 7.23 | 8.48 | 66.3% | 4.46 |
| **The same, and a small object's first copy** | **5.15, 6.91, 7.62** | 3.79, 6.94 | 8.46 | 66.3% | 4.51 |
| Under 1.3 round trips, stripes only | 4.77, 7.05, 7.84 | 4.81, 7.30 | 8.64 | 67.7% | 4.16 |
| Under 2 round trips, with cancellations | 4.76, 6.78, 7.75 | 3.95, 7.18 | 8.78 | 66.6% | 4.52 |
| At all nine, with cancellations | 4.80, 6.60, 8.90 | 3.98, 7.24 | 8.94 | 66.9% | 4.47 |

Cancellations win 0.3 ms of the p99, but they are a priority for stripe reads in disguise: writes, small reads and the p99.9
pay for it, and each stripe read sends three more messages. I did not trace why their p99.9 is so much worse.

I had expected the whole round trip, 1.2 ms, off the p99. The median gets most of it. In the tail, four of the nine disks
are busy for longer than a round trip, so there is nothing to hide. The weight of announcements stays: with frames of
0.2-0.47 ms, 1, 2 and 3 give a p99 of 5.98, 5.81 and 5.83 ms.

**The baseline gains more.** `dmclock-select` now admits before the lookup, so that it can prefetch too. At those 0.2-0.47 ms:

| Stripe p99, ms; repair, GB/s | Without | With |
|---|---|---|
| `tierq` | 6.24; 4.62 | 5.81; 4.78 |
| `dmclock-select` | 8.78; 4.50 | 6.58; 4.45 |

So the ratio between them moves from 0.71 to 0.88. With the simulator's default of 0.05 ms, tierq gains only 0.05 ms.

## Real processes

`node-loss.toml` cut to 12 s, size scale 256, 32 cores, one run each, all promises held.

| | Stripe p50, p99, p99.9 | p50 before the fault | Write p99 | Repair, GB/s | CPU, µs |
|---|---|---|---|---|---|
| Without | 4.39, 7.09, 8.84 | 4.15 | 8.1 | 9.7 | 267 |
| With | 4.08, 6.56, 7.85 | 3.29 | 8.3 | 9.9 | 269 |

## Costs

More than six members may prefetch. That wasted 0.8% of the disks' time during repair, which `redundant_time` does not count.
The first rule compared only the queue, so an idle disk that is 50 times too slow, and idle because reads avoid it, would have
been chosen first. The rule now includes the disk's measured speed.
