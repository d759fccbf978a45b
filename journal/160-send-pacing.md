# Pacing sends by the round-trip time

## Problem

With the defaults, requests per machine at 60 machines were 25% of those at 15 ([85](085-scale-out.md)). A gateway talks to
every node, so with more peers each packet carries fewer messages. Only a hand-set `batch_interval` helped, and that delays
every step of a request, also the disk's and the storage thread's completions.

All figures are from real processes on 4-core virtual machines at size scale 256, one run each, with
`benchmarks/scale_out/run.sh`. The network is a tunnel in user space. With 60 machines busy, the hosts withheld 0.3 to 1.5
cores from about a fifth of them.

## Options

| Signal | Verdict |
|---|---|
| The loop's load, or the CPU time of its sends | Not built. Gateways were 30% busy and nodes 40%: the packets' cost falls outside the process. |
| Nagle's algorithm | Not built. A delayed acknowledgement would hold a message for 40 ms at light load. |
| TCP's smoothed round-trip time | Not built. Its median was 11-15 ms where the minimum was 1.8 ms, because it includes delayed acknowledgements and the peer's batching. |
| **TCP's minimum round-trip time** | Chosen: a process makes 16 small sends per round trip, and defers the rest for up to four round trips. |

A server that has just received input sends at once, so a call waits for one pacer and not for two. That rule was not measured apart.

The window is a constant and not a congestion control. A network with round trips of milliseconds and a high packet rate gets
batching under load that it does not need, at up to 8 ms per hop.

## Results

| 60 machines | Without pacing | With it |
|---|---|---|
| `full`: requests/s; disk utilization | 270,168; 69% | 309,265; 86% |
| Failed requests; stripe-read p50 | 11%; 1,185 ms, and `answered` broken | 1.9%; 141 ms |
| `saturate`, half-speed disks, 12 s, a prototype: requests/s; disk utilization | 114,359; 69% | 168,217; 96% |
| `saturate`, reference disks | 79,200 (from 85) | 75,055 |
| `peak`, slowdown 10, a machine cut off: stripe-read p99 during repair | 154 ms | 151 ms |
| Tenants short of their reservation | 15, by up to 1.5% | 11, by up to 3.3% |

| Fewer machines | Without pacing | With it |
|---|---|---|
| `saturate` on 30, reference disks | 104,634 (from 85) | 162,780 |
| 1% load on 15: stripe-read p50; p99, ms | 10.7; 21.2 | 10.8; 21.6 |
| 1% load on 30 | 10.4; 36.4 | 10.0; 30.2 |

## What did not work

I expected pacing to lift `saturate` with reference disks at 60 machines too. Windows of 32, 16 and 4 gave 77,628, 92,171 and
91,056 requests/s, at 28,000, 21,000 and 17,000 packets/s on one machine. In each the median latency was 48-52 ms, which is
the load generator's target: it lowers its concurrency until a request takes 100 I/O times. A request is three round trips,
two of which wait for the slowest of five to nine machines. A smaller window only turns queueing in the tunnel into waiting in
the pacer, so that load measures this network's latency. Hence the open loop `full`, which shows that the same cluster serves
four times as much at 141 ms.

On loopback the pacer is inactive: an instrumented run of `node-loss.toml`, cut to 16 s, deferred no send.
The same scenario then ran with and without this change and that of [161](161-s3-copies-and-md5.md) to the connection,
alternately, in two series. Another cluster was running beside both, so the tails say little.

| | Old connection | New connection |
|---|---|---|
| CPU per request, µs | 214, 225, 207; 245, 245, 243 | 220, 212, 209; 250, 245, 246 |
| Stripe-read p99 during repair, ms | 405, 218, 22; 66, 44, 66 | 933, 601, 183; 38, 25, 56 |

The first two runs of each broke `reservation`. The profile of that scenario is flat. Per request, the four gateways take a core
each (63 µs). The nodes take 34 µs for RocksDB gets, 30 for sends, 39 for the writer thread with its wake-ups, and 11 for
the record cache.
