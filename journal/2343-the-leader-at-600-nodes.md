# The leader at 600 nodes

## Problem
On 60 machines at 63,000 requests/s, the leader's thread was about 70% busy, on a machine that lost one of its four cores to the host. 1.3 s after it had marked a node down, a follower replaced it.
In two later runs, the leader also changed once or twice in the first seconds of the new cluster.

## Causes
- **Each renewal did work per slot.** While a node was down, `find_served_epoch` looked up the report of each of 720,000 slots before every write of `head`. The leases' majority was counted by slot too.
  This was found by reading. That it was the last straw in that run is an inference from the timing.
- **One slow probe decided.** A follower took over if `head` was 600 ms old and its latest probe took 200 ms. A renewal takes several passes of a busy loop, so both came true without any long stall.
- **Creating 80,000 groups is one event** of 0.4-1 s.

The first guess for the steady load was the gateways' usage reports, and the second the planner's check of the racks. Neither dominates.
This is a real controller with 600 fake nodes in 60 racks, 120 reporting gateways, 3,000 tenants and a repair, under the simulator:

| Work | ms per second | Change |
|---|---|---|
| Ten statuses | 76 | The deliverable fraction, 38% of it, is kept for 10 µs per group |
| Plans | 28 | No search for full members while no disk is full, 4 ms |
| The search for unserved tenants | 19 | None |
| One scrape | 18 | The tenants' usage is summed only for a query that shows tenants: 9 ms remain |
| The health sample | 12 | The disks of a repair are listed once per epoch: 7 ms remain |

The figures after the changes come from one run on busier cores, in which the unchanged rows rose by a sixth to a third, and the statuses by a tenth. Heartbeats took 57 ms per second in a full simulation.

## Changes
The renewals use tables by node. `find_served_epoch` took 18 ms in all in 20 s, half of them with a node down or out.

Probes now run beside the follower's polls, and a takeover needs 400 ms without any reply. The leader writes every 200 ms, so that delays none: a paused leader is replaced within 750 ms, and a refused connection counts at once.
A second thread for the renewals was not built. It would keep a hung leader in its role unless it had a timeout of its own, and the simulator has one thread per process.

While the map has no groups, followers wait 5 ms longer per initial node. The HTTP routes, disk listings and backups now wait in the queue of queries; no test measures their share of the thread.

The leader stayed under load in the next two runs on 60 machines, which had the first two changes.

The new timing showed that a new leader's first status could name too few shed classes, if the last report arrived after the last sample. The status now compares the current capacity too.

Tests: `FailoverTest.LeaderWhoseWritesAndRepliesAreSlowKeepsItsRole`, `FailoverTest.ReplacesAPausedLeaderWithin750Milliseconds`, `GroupCreationTest`.

## What remains
The leader answers about 4,000 calls per second at 600 nodes and 120 gateway threads: four heartbeats and two long polls per node, and four calls per thread. In a profile on 60 machines, system calls had 24% of the samples,
queries 22%, ticks 15% and plans 10%. A plan still visits every slot, which takes 13-17 ms.
