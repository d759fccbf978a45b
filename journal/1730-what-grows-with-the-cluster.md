# What grows with the cluster, and why repair raises the tail on slow disks

## Problem
`node-loss-600.toml` keeps its promises on 32 cores only without slack, and `node-loss-1000.toml` breaks `reservation`. [1672](1672-merges-of-a-nodes-own-groups.md) left the
jump of the p99 during repair untraced, and had not counted messages. One run each of 45055c95, real processes, modeled disks, size scale 1,024:

| | Stripe-read p99 before; during repair, ms | CPU per request, µs (nodes) | Packets per request | Promises |
|---|---|---|---|---|
| 600 nodes | 576; 840 | 1,517 (1,242) | 36 | Held, with the machine 80% busy. A second run, in which the host withheld CPU time, broke `reservation` and `repair_floor`. |
| 1,000 nodes | 1,157; 1,726 | 2,017 (1,659) | 48 | `reservation` broken for 4 tenants. The worst, a tiny one, got 2.0 of 7.5 units. |

**The changes 7075ca45, 53615083, 7c11cf02 and 99fab677 were not on main when this was written.** They are on the branch `s3-scale`, and no suite has run on them.

## The floor takes 40% of a very slow disk
The tiny tenant's stall appears without any shortage of CPU time. Take `node-loss-1000.toml` with 40 nodes, 250 tenants per tier, `tenant_skew = 0`, a tenth of the keys, and a load of 1 for `capped`.
Every tenant is then about as small as the smallest of the original. Tenants offer 63% of the capacity and queue for seconds, while repair takes 43%.

The floor's bucket bounds its debt, so that repair never waits for more than 850 ms (756ed98). That keeps the floor in a window of which a killed node ran for only one second.
But a slice of these disks takes 345 ms, so repair is forced 345 ms of every 850, ahead of the reservations. The bound has no effect on slices below about 130 ms, and so none on a real disk.

| Simulator, seeds 1, 2 and 3 | Tenants short | Worst shortfall | Stripe-read p99 in repair, s | Repair's share | Least share of a disk |
|---|---|---|---|---|---|
| Bounded debt | 127, 152, 150 | 100% | 12.8, 13.9, 15.0 | 42-43% | 27.7% |
| The whole debt (7075ca45) | 1, 0, 1 | 3.9%, none, 5.1% | 3.8, 4.2, 4.5 | 35-37% | 18.1% |

Repair is then 16-20% slower. The change contradicts `ClassTree.RepairWaitsForLessThanASecondOnASlowDisk`, so it trades one case of `repair_floor` for `reservation`.
It has not run at 1,000 nodes, so that this is the cause there is an inference. The two remaining misses are in the windows that end 1-2 s after repair starts.

## The jump at 150 nodes
Simulator, 150 nodes with disks of 60 ms, 4,160 requests/s, one run each. The median before the fault is 166 ms.

| | Stripe-read p99 before, ms | p50; p99 during repair, ms | Repair, MB/s |
|---|---|---|---|
| Unchanged | 363 | 300; 903 | 781 |
| The whole debt | 363 | 272; 844 | 771 |
| `repair_ceiling=0.2` | 363 | 342; 1,065 | 508 |
| `slice=64KiB`, 99 ms instead of 165 | 363 | 220; 676 | 454 |
| The tiers without limits | 267 | 296; 715 | 784 |

The remedy that 1672 proposed, a lower ceiling, made the tail worse and broke `repair_floor`. The median's rise follows the slice: 134 ms with one of 165 ms, and 54 ms with one of 99 ms,
which costs 42% of the repair rate. That agrees with [434](434-tail-on-slow-disks.md). The tenants' limits add 100-190 ms to the p99, and most of the p99.9. No row comes near a ratio of 1.3.
The full `node-loss-600.toml` holds every promise in the simulator, with a p99 of 424 ms before and 698 ms during repair. So real processes add about 150 ms to each figure, and do not cause the jump.

## Messages
Frames per second in the simulator, from a temporary counter, with 53615083 but before the second commit round of [1710](1710-confirmation-and-replay.md). The load is proportional to the nodes. 600 and 1,000 nodes were not counted.

| Request | 60 nodes: steady; the 2 s after the loss | 150 nodes |
|---|---|---|
| `ReadRecord` | 11,500; 10,900 | 28,600; 28,000 |
| `ReadShard` | 3,800; 9,200 | 9,500; 18,200 |
| `CompareRecords` | 0; 80,100 | 0; 80,000 |
| `LocateShard` | 60; 9,100 | 170; 13,700 |
| New connections | 0; 1,740 | 0; 10,900 |
| `ExchangeMap` (MB/s) | 0; 710 (2.3) | 0; 2,070 (7.2) |
| `WriteClaims` | 810; 800 | 1,630; 1,610 |
| `Heartbeat` | 240; 320 | 600; 820 |
| `GetNodeStats`, from the benchmark | 600; 590 | 1,500; 1,490 |

The steady traffic follows the load. A loss costs 160,000 comparisons at either size. New connections grow with the square of the nodes, until each pair of a lost node's fellow members has its own.
Only nodes that listen beyond loopback connect ahead ([481](481-losing-one-of-60-machines.md)).

| Found | Change | Measured gain |
|---|---|---|
| Every member of a new cluster merges each of its groups once: 11.5 million frames at 600 nodes, by calculation. Under CPU pressure that lasts into the measured time. | 53615083 skips it if no node has changed since the groups were created. The connections that those merges opened then open at the loss. | With the next two, 24 packets and 1,069 µs at the nodes per request, at 600 nodes. The host withheld 20-35% of the CPU time in that run, which lengthens batches, and two promises broke. So it proves no gain. |
| Each renewal of a claim scans all gateway threads: 16% of the simulator's samples with 1,200 of them | 7c11cf02 caches the result until a lease begins or may end | Not measured |
| A heartbeat reads the clock for every peer: `is_failing` has 1% of the samples at 600 nodes, and the clock 2.4% | 99fab677 | None: the clock still had 2.4% at 1,000 nodes |
| Heartbeats and statistics scan all memberships: 2% of the samples at 600 nodes, and 4% at 1,000 | None | |

## huvela.toml did not run
It had 41 GB resident during its preload, on a shared machine, and was stopped. A tenth of it (60 nodes, 300 tenants, all 1,200 gateway threads, 200,000 requests/s) ran for about one second, with a p99 of 4.6-5.2 ms.
That shows nothing about the promises, but two costs:

- **Claims.** It sent 3-4 `WriteClaims` per request. By calculation, a thread's headroom for a small tenant is less than one request, so many replies probably wait for a durable write to five arbiters. The simulator's CPU time is free, and a real
  arbiter's is not. The rate may fall after the first window, which the run did not reach. One claim per process instead of per thread would give eight times the headroom.
- **Memory.** Half of the page faults were the 4 MB of small-object hints that each thread clears at its start. At 600 nodes, each of the 1,800 processes also has a map of about 8 MB.

## A flapping node
Real processes of 45055c95 on an overloaded machine: 90 nodes, 100 GETs per second, and one node that pauses for 1.5 s in every 4. Each figure covers 16 s. The factor of 0.6.0 was 9.1.

| Run | Nodes' cores: steady; flapping | Factor | Without the flapping node |
|---|---|---|---|
| 1 | 0.48; 1.01, then 0.75, and 0.46 once it was held down | 2.1 | Not separated |
| 2 | 0.49; 0.98 | 2.0 | 1.95 |
| 3 | 0.40; 0.78 | 1.95 | 1.9 |

So it is at the bound of two, without a margin, until the hold begins. In the first run the status also named a shortage of CPU time, and the p99 was 2 s.

## Listings do not fit at 1% of the target
The same three runs, one listing at a time, with 1,000 objects:

| Keys in the page | 1 | 100 | 1,000 |
|---|---|---|---|
| CPU time of the 90 nodes, ms | 9.4, 8.9, 6.8 | 14.6, 12.8, 10.6 | 39.4, 36.9, 32.5 |

A page costs each node 75-105 µs, and 26-30 µs in all for each key. At 20,000 pages per second on 600 nodes, the first part is 1.5-2.1 cores per node, and full pages add 0.9. A node has one logic thread.
Concurrent listings would share wake-ups, which was not measured. A cost that is independent of the cluster's size still needs the index of [351](351-listings.md).

## Abandoning a lost group
[925](925-listings-beside-a-lost-group.md) omitted such a group from the listings, and lost objects when its nodes returned. The command `tierq group abandon` (first built in 10d23191 and d7ef4439) makes the loss final instead.

| Design | Assessment |
|---|---|
| Create the group again, empty | It needs no new field, but discards two survivors' records, those of buckets included, and turns lost objects into silent 404s. Not built. |
| Lower the group's number of required survivors from three to zero (chosen) | It reuses the salvage. Lost objects stay listed until their owner deletes them. A key returns to an older state only if all survivors missed its write. |

The mark is on the group's backfills, and the controller clears it once three members are sources, so it covers no later loss. The first version lost the mark at once if the members were dead:
their last reports said that they were complete, which ends a backfill. No lease can stop seven members that are only cut off, so the operator must make sure that they have stopped.

## A late repair on saturated hard disks
Simulator, 20 nodes of 4 disks of 8 ms, 2 GB per node, and one saturating tenant that reserves 60%. One run each. The alert `TierqRepairLate` follows the same flag.

| `repair_deadline`, s | 14 | 20 | 40 | 60 |
|---|---|---|---|---|
| From the fault to full redundancy, of which about 1 s precedes the repair | 19.3 | 19.2 | 28.9 | 29.0 |
| The status says that the deadline cannot be met | From second 3 on | In seconds 4 and 5, wrongly | Never | Never |
