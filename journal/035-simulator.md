# The simulator

## Problem

Promise tests need exact rates, fault tests need to be reproducible, and the full target (600 nodes, 2 million
requests/s for 30 s, about 1.2 billion frames) fits on no test machine as real processes. The roles run over `Runtime`
and `Storage`, so the question was how to implement those on virtual time.

## Decisions

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Event queue | Each process has an inbox heap and its own `TimerQueue`. A global `TimerQueue` holds one wakeup per process. | One global heap of closures: it allocates per event, and a pause would have to find and requeue the process's events. Here a pause only withholds the wakeup, and "frames before expired timers" is the order of two loops. |
| Timers started from outside a process | `get_timers()` outside a pass schedules a wakeup, and the supervisor process reschedules everyone after its passes. | A hook in `TimerQueue`, which the real runtime would pay for. Rescanning all processes after every event is linear in their number. |
| Partitions | Frames are dropped when sent. | Holding and delivering them after the heal, as TCP does. Dropping is harsher, and pauses and reordering already produce stale frames. Long polls must therefore time out even on a connection that looks healthy. |
| Power loss | The host is silent. After its restart, a frame for an unknown connection gets a reset. | A close at restart, which would hide half-open connections. |
| Unsynced writes | A random prefix survives. | Dropping all of them, which never produces a write that is durable but unacknowledged. |
| Snapshots | `SimDisk` is a value: a copy is a snapshot. | Copy-on-write. A snapshot per node and run does not need it. |
| Trace hash | Time, receiver and content of every packet. | Sizes only, which would miss a reply built from an unordered container. Hashing is 7% of the benchmark's profile. |

## Cost

`simulator_benchmark` forwards 100-byte frames between 64 clients and N servers, with 2,560 frames in flight and no
role logic. One core of a 32-core AMD EPYC virtual machine that was busy with compilers (load average about 20), three
runs each:

| Servers | Connections | Frames/s |
|---|---|---|
| 18 | 1,152 | 2.4 to 3.0 million |
| 600 | 38,400 | 0.8 to 1.1 million |

We had guessed that the heaps would dominate. At 600 servers they take about 18% of the profile. Half is in the three
functions that first touch a connection or its link, which points to cache misses.

So the full target costs about 20 minutes in the simulator's own code on that machine, before any role logic. Frames
are the quantity to reduce first. After that comes a conservative parallel simulation: no frame arrives sooner than
`NetworkConfig::latency`, so processes are independent within a window of that length. Per-process inboxes, timers and
random generators already fit that; the link table, the network's generator and the packet pool are still shared.

## Not modeled

CPU time, network bandwidth, clock rate drift, and RocksDB's compaction stalls. Latency figures from the simulator are
lower bounds.
