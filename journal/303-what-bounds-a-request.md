# What bounds the CPU time and latency of a request

## Problem

The aims for `node-loss.toml` were a stripe-read p99 of 6 ms during repair and 200 µs of CPU time per request, together. The
[prefetch](300-prefetch-at-the-lookup.md) reaches 6.6 ms at 269 µs. **Both are missed.**

## Profile

Real processes, 60,600 requests/s during repair, size scale 256, on host B of [302](302-batch-interval.md). It precedes the commits
on the event loop for tmpfs.

| µs per request | Gateways | Nodes' loops | Nodes' other threads |
|---|---|---|---|
| `send`, with the receiver's TCP stack | 27 | 46 | |
| Other kernel time | 8 | 29 | 9 |
| RocksDB | | 24 | 23 |
| The scheduler | 3 | 6 | |
| Other code | 27 | 54 | 8 |

The last row is flat. Its largest items are the allocator (4% of a node's loop), the record cache (4%), clock reads (4% of a gateway)
and the codec with the frames' checksums (3-4% of either). Each is worth under 7 µs, so I changed none of them.

## Roofline

Between 4 gateways and 18 nodes, nearly every pass sends to every peer, so packets follow passes and not calls. A pass of 250 µs
everywhere gives at most 4,000 × 2 × 72 packets per second, or 9.5 per request, and with the clients' and the repair's the runs had 8-11.
A read waits for six passes in turn. So latency and CPU time trade directly (host A, 12 s, one run each):

| Interval of nodes; gateways | Packets per request | CPU, µs | Stripe p50, p99, p99.9, ms |
|---|---|---|---|
| **250 µs; 62 µs** | 11.3 | 269 | 4.1, 6.6, 7.9 |
| 400 µs; 400 µs | 8.1 | 222 | 4.8, 7.4, 78 |

The defaults keep the latency. Host B had a p99 of 7.8 ms and 284 µs at 10.5 GB/s of repair, in a run of 22 s.

## Fewer calls, not built

At this size they save little: a call that shares a packet costs a few microseconds. They matter at 120 nodes and more.

| Idea | Obstacle |
|---|---|
| Read three members, with a stable flag | After *k* members are replaced, a commit on 7 can miss *k* + 2 of the old ones, which is a whole quorum of three for a reader with the old map ([11](011-quorums.md)). Only leases close that, and then a crash stalls writes. A stripe read needs its nine quotes anyway. |
| Write the shards with the version lookup | It saves 0.6 of 10 calls, but shards are named and collected by version, so it changes the stored format. |
| Fold the notices into other rounds | They are already batched for 250-500 ms per node. |
