# Saturation after a stall

## Problem

Three of three runs of `node-loss.toml` on an otherwise idle machine had a stripe-read p99 of 3.8 s during repair. No
promise broke, and the same code had given 10 ms on another machine. From the start of repair, requests above their
reservations waited for up to 4 s, and after 7 s all was normal again.

I had seen the same shape once before, in the run of [tied requests](018-probe-reject-or-tie.md), and blamed it on their
CPU cost. The simulator reproduces it if all nodes pause for 50 ms as repair starts.

## Cause

A saturated disk lets repair [catch up](063-repair-on-saturated-disks.md) at three times its floor, ahead of unreserved
traffic, while it has credit. The credit also grew while there was no repair at all, so every repair started with 1.5 s
of it. One stall made the gateways report congestion. Repair then took 38% instead of the idle 34%, which left no time to
drain the backlog, so the congestion lasted until the credit was spent.

## Options

| Option | Judgement |
|---|---|
| Catch up at twice the floor | Moves the same trap to a load of 70%. |
| No credit until the first repair I/O | Disks that get their first I/O late could not make up for it in the first window. |
| **5% of the credit until the first repair I/O** | Chosen. |

In the simulator with 54 disks, the p99 after the pause was over 1 s for 4.6 s before, and is back under 5 ms after 0.4 s.
The second run also has the ledger of [journal 70](070-one-ledger-per-tenant.md).

## The collector, found in the same timelines

The p99 also rose from 5 to 10 ms at 60 s, when the first overwritten shards become due. Each one cost a RocksDB seek
through the key's tombstones, in batches on the event loop. The writer knows the version that it replaced, so the node now
erases that shard without a search, and the p99 after 60 s is the same as before it (5.2-5.4 ms in three runs).

## The stall itself

With the smaller credit, the p99.9 was still 73-82 ms on one machine, and 10 ms on the one I worked on. I blamed the CPU
time of the first merges and started them 30 ms apart, without a timeline from the machine that had the problem. That made
it 163-184 ms, and version 0.2.0 shipped so.

The timeline showed a *median* of 30-67 ms for the 100 ms after the node was marked out, in every run. That is too much and
too regular for CPU time. Repair is the first work that connects each node to all the others, which takes a node from about
60 descriptors to 70. The kernel's descriptor table starts with 64 entries, and in a process with several threads each
doubling waits for an RCU grace period: 20 and 32 ms in a four-line test. On my machine the benchmark ran under a shell
script, whose descriptor 255 gave every node a table of 256. `FDSize` in `/proc/PID/status` confirmed it.

The runtime now grows the table to 16,384 entries before it has a second thread. What remained was the merges' CPU time
after all, about 2 ms each for twelve disks at once. One interval now paces all merges of a new member.

Real processes at size scale 256, three runs each, `node-loss.toml` cut to 16-17 s so that the start of repair has a large
weight. Stripe reads after the kill, in ms:

| Build | p99 | p99.9 | p99 of the worst 100 ms |
|---|---|---|---|
| 0.2.0 | 67-95 | 182-235 | 216-272 |
| The table grown at the start, and all first merges at once | 7.9-9.9 | 16-18 | 18-20 |
| **That, with merges 20 ms apart** | **7.1-7.3** | **8.3-8.9** | under 11 |

Removing only the spacing from 0.2.0 had given 130-158 ms in the worst 100 ms. At 80% load, the second row took the p99
from 145-156 ms to 8.4, 8.9 and 17.4 ms.

## What was not the cause

I expected repair's catching up to be what still prolongs a stall, and planned to delay it. In the simulator I turned it off
altogether, and paused all nodes for 30 ms during a repair at 80% load. The p99 was back after 0.7 s either way. That is
the time the arithmetic gives: 24 ms of work per disk, drained by the 4% that the tenants and the floor leave. So the
scheduler is unchanged.

The lesson: take the timeline on the machine that shows the problem before changing anything, and start the benchmark the
way a user would.
