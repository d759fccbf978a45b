# Where the time of a repair goes, and late nodes

## Problem
With 600 nodes and 7,200 disks of 32 ms on 60 machines, which tenants kept 61% busy, the loss of a node took 31-33 s to repair. The limit is 10.5 s, or 13.5 s with the seeks of the slices.
`repair_floor` broke with 14.5-14.8%. These are the nodes' own counters in one run of 46f6a0cc:

| Seconds after the kill | Phase | Repair's share of all disks |
|---|---|---|
| 0-2 | The node goes out | 0 |
| 2-4 | The map spreads, records are copied, and the first reads start. In the simulator, every target reads within 0.3 s of its map. | 27% |
| 4-12 | Steady. The first large shards are written at second 6. | 29-35%, of the 39% that is free |
| 12-23 | The groups finish: half of the nodes by second 19, and 90% by 23 | 24%, falling to 2% |
| 23-31 | The last tenth, mostly on machines whose host withheld two to four cores | Under 1% |

So the start and the steady phase are near their limits, and the tail is the loss. This entry and [2401](2401-nodes-that-only-look-idle.md) to [2403](2403-reads-avoid-the-bottlenecks-of-a-repair.md) have its causes.

## The model
All other figures in these entries are from the simulator unless stated, and count from the new map. The *small model* has 60 nodes of 12 such disks, a round trip of 2 ms, no limits, and
ten slots per disk, by a temporary patch. As at full size, a sixth of the disks then get one slot each, and a group has 5.6 shards of 1.4 MB on average. Its last slot takes 20-24 s, depending on the seed.

For *late nodes*, another patch stopped every tenth node in 55% of all periods of 20 ms. That gave the failure of the real run: 30 s, and 14.1-14.7%.

## Cause
A node whose loop is late lowers repair's ceiling ([430](430-repair-and-cpu-time.md)). That applied to each disk by itself. In the tail, a node's only active disk thus stayed near 15%, although it cost a twelfth of
the CPU time that the ceiling allowed the node. Nobody else knew of the ceiling: the planner, the quotes of the sources and the weights took the disk for fast.

| Late nodes, mean of three seeds | Half of the slots, s | 90% | Last | Stripe-read p99, ms | `repair_floor` |
|---|---|---|---|---|---|
| Before | 16.0 | 23.8 | 30.4 | 412 | Broken in all three |
| The active disks share the node's ceiling | 16.4 | 22.4 | 25.1 | 407 | Held |
| **And the disks' speeds count it** (6f2113c3) | 15.8 | 20.1 | 24.3 | 397 | Held |

The last row was measured with the lower of the two fractions as the speed. The commit adds their delays, so that hot disks still differ when all nodes are late.

## Rejected
- **No ceiling.** In one seed it gained 1.3 s more than the shared one. It gives up what entry 430 gained.
- **A threshold that grows with the I/O time.** Not built. Only slowed, modeled disks would gain, since a hard disk moves as many bytes per second as the reference disk.
- **Speeds that count the shared ceiling.** A late node without repair then seems fast, and gets slots: 24.4 s against 21.2 s, in a pair that also differed in the quotes of targets.

## Real processes
`node-loss-600.toml` cut to 50 nodes, with the same slots per target, at size scale 1,024. Both versions held the floor, so these runs do not show the 13.3% of 600 processes on 32 cores, nor the one disk with 1.7% of 1,000.
The second column is the change with those of entries 2401 and 2402.

| Cores | Fault to full redundancy before, s | After | Stripe-read p99 during repair before, ms | After |
|---|---|---|---|---|
| 3 | 13.2 | 12.3 | 736 | 895 |
| 2 | 11.5 | 10.3 | 918 | 969 |

On 60 machines, adef74e4 took 27.1 s instead of 31.5 s, together with all other changes since 46f6a0cc.

**Tests.** `RepairTest.OnlyActiveDiskOfALateNode*` and `.LateNodeQuotesTheWaitForItsCeiling` fail without the change.
