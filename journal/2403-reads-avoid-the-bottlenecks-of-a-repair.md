# Reads avoid the disks that a repair waits for

## Problem
Without any slow node, half of the slots of the [small model](2400-where-the-time-of-a-repair-goes.md#the-model) took 14.6 s, and the last one 21-23 s. The fullest group has two to three times the mean bytes.
Its target and its sources each need 8-10 s of disk time, against a mean of 4.5 s, and tenants leave them about half.

That tail also breaks `repair_floor`. The disks of a group that is ending average less than 15%: one write is left, and then the map takes up to a second to drop the backfill. So the share of the pending disks falls below the floor
once most groups are ending, about 16 s after the kill on 600 nodes. The promise then holds only if the rest ends within one window. A margin of a few tenths of a percent marks that crossing, not a ceiling.
The leader's share cannot help, because it passes no reserved request.

## What gained nothing
A trace showed reads that waited 10-15 s behind the writes of another target, and I took that for the cause. One seed agreed, by 1.3 s. Three did not:

| Mean of three seeds | Half of the slots, s | 90% | Last |
|---|---|---|---|
| Unchanged | 14.6 | 18.3 | 21.3 |
| Writes have twice the weight instead of priority (500c4780) | 14.6 | 18.3 | 20.9 |
| A target's quote counts four coming writes | 14.8 | 18.2 | 21.4 |
| Both | 15.0 | 18.5 | 21.4 |
| Both, with four times the weight, and a quote also counts the disk's other groups | 14.6 | 18.2 | 21.4 |
| Both, and four stripes per disk at a time | 15.1 | 18.3 | 20.9 |

Two or six stripes at a time were no better in one seed. The order at a disk only decides which group is last. The weighted writes also broke the floor in seed 3 of `ADiskThatFailsDuringRebalancing*`.

## More time for the busiest disks
Nine tenths of the tenants' requests are reads, which can choose their disks. So a disk that repair waits for quotes a longer wait. Its *ratio* is the sum of its queued weights over the mean of its node's disks,
which needs no message. The penalties are in slices.

| Penalty, mean of three seeds | Half, s | 90% | Last | Stripe-read p99, ms | Small-read p99 |
|---|---|---|---|---|---|
| None | 14.6 | 18.5 | 22.9 | 258 | 143 |
| 1 while at most four of the node's disks have repair I/O | 14.2 | 17.3 | 20.8 | 265 | 144 |
| From ratio 1, up to 1 (one seed, and weighted writes) | 13.5 | 14.8 | 15.6 | 351 | 193 |
| A least quote instead of an addition: from ratio 1.5, up to 1 | 14.2 | 16.3 | 18.1 | 280 | 157 |
| From ratio 3, up to 1 | 14.5 | 16.7 | 19.1 | 272 | 148 |
| From ratio 2.5, up to 0.5 | 14.3 | 16.8 | 18.8 | 270 | 146 |
| **0.5 above ratio 3** (c1dc6e84) | 14.7 | 16.7 | 18.6 | 275 | 147 |
| The same, growing to 2 at ratio 12 | 14.4 | 16.5 | 18.2 | 281 | 149 |

The last two rows ran on a later tree. **The repair is a fifth shorter, and the p99 during it 5-7% higher.** No row kept the p99. With 18 nodes, whose disks all have similar work, it went from 17.8 to 18.1 ms
in a slowed `node-loss.toml`, and the repair took the same time. `node-loss-hdd.toml` did not change. A node with three disks or fewer never has such a ratio.

With 120 nodes, a tenth of them late, one seed took 24.9 s and broke the floor before entry 2400. It now takes 20.0 s, and holds it.

**Real processes gained less.** 36 nodes of such disks on three cores, with 60 lost slots, at size scale 256, in alternating runs. All kept the floor.

| | Fault to full redundancy, s | Stripe-read p99 during repair, ms |
|---|---|---|
| Without the penalty | 25.7, 24.8, 23.8 | 360, 313, 320 |
| With it | 24.3, 23.0, 24.2 | 322, 330, 311 |

Fewer groups have a shorter tail, but whether that explains the difference is not known.

## What bounds it now
The median slot needs 14.5 s, because repair gets a third of the disks and a slice spends 28% of its time seeking. Longer slices, or the stronger penalty above, would shorten that at the cost of the p99.
The first shard of a group takes 3-6 s to be read and written, and the last one 2 s. Real groups have thousands of shards, so their sizes differ less than here, and those ends do not count.

**Test.** `RepairTest.OnlyTheBusiestDisksOfANodeQuoteTenantsALongerWait` fails without the change.
