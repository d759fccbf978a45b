# Batching without paying for it in the tail

## Problem

Latency and CPU time traded directly through the batch interval ([303](303-what-bounds-a-request.md)), and both aims were missed.
A gateway's pass took 0.4 ms at 18 nodes and 2.5 ms at 120, of which 45% were sends, and a read waited for about five of them.

## Changes

Real processes at size scale 256 on host B ([302](302-batch-interval.md)), `node-loss.toml` cut to 17 s, one run each. They apply to
every policy.

| Change | Why | Gain by itself |
|---|---|---|
| A node ends its sleep for a reply whose latency is in the top sixteenth | The p99 is decided by few I/Os, and a disk knows their end in advance. The threshold is a running quantile, so the extra passes are bounded on any disk. | p99 6.4 to 6.2 ms, for 2% more packets and no visible CPU time. The queue model has 0.1 ms at a period of 290 µs, and 0.2 at 440. |
| Replies are sent before calls | A call waits for its server's next pass anyway. | The median outside the gateway falls from 0.31 to about 0.2 ms. |
| A node's interval is 400 µs instead of 250, if its disks are simulated | Late replies no longer wait for it. | About 255 to 230 µs per request, for 0.1-0.2 ms of the p99 and 0.4 ms of the writes' p99. |
| A loop that never sleeps spreads its calls over four passes | Each node still gets one packet per round, but input and replies wait for a quarter of the sends. | At 120 nodes: p99 15.4 to 12.5 ms, and 16.5 to 15.1 packets per request. At 18 nodes: see [452](452-what-is-left.md). |

Under overload, four passes would each spend the whole budget of CPU time, and a ping would wait for all of them. So the sends get
at least a third of a pass, which makes a round one pass again once the rest of a pass is long. A loop that sleeps is not split
either, since it would never sleep again.

Without a disk model, a read has no I/O time beside which 400 µs are small, so that default stays at 250.

## What did not help

| Attempt | Result |
|---|---|
| Gateways batch by 400 µs too | 230 to 223 µs, for 0.3 ms of the p99 |
| Nodes batch by 1.5 ms at 120 nodes | The same p99, 12.7 ms, at 362 instead of 414 µs. The adaptive interval settles at 0.8 ms. |
| Seven of nine runs in one series | Void: the host withheld 24-62 s of CPU time from each, and the p99 was 8-37 ms. |

## The profile that is left

With both intervals at 400 µs, as shares of each role's samples:

| | Gateways, 59 µs | Nodes, 161 µs |
|---|---|---|
| `send`, with the receiver's TCP stack | 40% | 20% |
| Other system calls, and waking up | 16% | 17% |
| RocksDB's gets | | 15% |
| RocksDB's writes, of which the skip list is half | | 15% |
| Flushes and compactions | | 3% |
| The largest other items | The clock 4%, the codec 3% | The record cache 3%, the allocator 3%, the codec 2% |

A write makes about 43 insertions over all nodes, 18 of them for counters. Insertion hints for those might save 3 µs per request,
and fewer clock reads 1 µs; I built neither. A cache of shards or Unix sockets would flatter this benchmark alone
([17](017-process-stalls.md)). "RocksDB on other threads", 23 µs in [303](303-what-bounds-a-request.md), had already gone with the commits
on the event loop.
