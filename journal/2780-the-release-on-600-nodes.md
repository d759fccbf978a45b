# The release on 600 nodes

## The questions, written before the runs
1. The fixes since [2250](2250-where-the-time-goes-on-600-nodes.md) changed the writer's choice of nodes, the queue bounds, the prices and the start of repair. Does run B still serve its load, keep its leader and read every key back?
2. Which promises hold in run B with the released code?

One machine cannot say, for the reason in that entry. The method and the cluster are the same.

## The runs
Each row is one run. The last two ran on one set of machines, whose hosts withheld less CPU time than in any earlier run: 4% and 7% of the cores, against 10% in the first row. The runs took 120 core-hours, of which 27 went to a start with invalid secrets.

| Run | Commit | Failed requests | Calls | Stripe p99 before the loss; during repair, ms | Full redundancy | Broken |
|---|---|---|---|---|---|---|
| B | aeda5561 | 0 | 12.0 | 2,000; 3,474 | 26.2 s | `reservation` (1,537 tenants, by up to 34%), `repair_floor` (14.9%) |
| **B** | **49fd184a** | 0 | 11.9 | 272; 407 | 21.5 s | `reservation` (360, by up to 7.9%) |
| D | 49fd184a | 0 | 11.4 | 294; 422 | 25.0 s | `reservation` (18, by up to 2.8%) |

Every run served its whole load, kept its leader, and read every key back. No commit between the two runs of B aimed at speed, so **the machines probably make that difference**.
The first run missed `repair_floor` in one window, in which all but 0.001% of the remaining work was done. That is the crossing of [2403](2403-reads-avoid-the-bottlenecks-of-a-repair.md), and D held with only 15.2%, so the floor still depends on the slowest machine.

## Where the time goes
| | B, aeda5561 | B, 49fd184a | D, 49fd184a |
|---|---|---|---|
| Half of the nodes have restored their shards, from the kill; 90%; the last missed write | 19; 35; 40 s | 17; 19; 39 s | 17; 20; 32 s |
| The last slot is whole (the limit is 10.5 s) | 26.2 s | 21.5 s | 25.0 s |
| The last tenth of the nodes: bytes; cores withheld, against the others' | 0.04 times; 2.8 against 0.6 | 1.6 times; 0.2 against 0.3 | 2.5 times; 0.6 against 0.5 |
| A machine: computing, kernel and sending, withheld, waiting | 11, 27, 10, 52% | 11, 27, 4, 57% | 8, 22, 7, 63% |
| A node's thread: computing, kernel, waiting for a core, otherwise waiting | 4, 3, 4, 89% | 4, 3, 3, 90% | 3, 2, 2, 93% |
| Disks: tenants, repair, and the time with repair I/O waiting | 61, 23, 52% | 60, 23, 48% | 60, 24, 50% |
| CPU time of nodes and gateways per request | 1.24 ms | 1.17 ms | 1.54 ms |
| The median stripe read before the loss (the limit is 34 ms in B, and 64 ms in D) | 156 ms | 119 ms | 119 ms |

On slow machines, the last nodes restore writes that had avoided them. On even machines, they have the fullest groups.

## What stands in the way
`reservation` broke in all three runs, even without a slow machine. Its cause in the last two was not traced. The other bounds are those of entry 2250.
The map drops a finished backfill after up to 600 ms at this size. A shorter interval would move the floor's crossing, but restore no shard earlier, so it was not built.
