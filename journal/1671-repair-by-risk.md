# Repair by risk

## Problem
Risk ranked only the slots of one target disk, and in a large cluster a target has one. The sources favour the targets that lag, so all groups
finished together. A group that lacked two shards did so until the end.

## Options
Simulator, 60 nodes, 10 groups per disk, disks of 8 ms, a repair ceiling of 30% and no tenants. One run per cell, in seconds from the start of the repair:
until no group lacks two shards / until the repair ends.

| Design | 3 nodes lost, 2 disks each | 2 lost, 2 disks | 3 lost, 6 disks |
|---|---|---|---|
| Before | 32.8 / 32.8 | 20.8 / 22.2 | 21.1 / 21.1 |
| 1,000 times the weight for every slot of such a group | 28.1 / 35.3 | 15.4 / 23.3 | 13.3 / 21.7 |
| All slots but the last are urgent: 8 workers, the same weight | 26.9 / 32.4 | 13.6 / 22.0 | 15.7 / 20.9 |
| Urgent: 16 times the weight | 25.2 / 32.8 | 15.1 / 21.9 | 15.5 / 20.8 |
| Urgent: 1,000 times the weight | 17.0 / 32.9 | 9.0 / 22.0 | 8.9 / 21.2 |
| Urgent: 1,000 times the weight and 8 workers | 15.2 / 33.3 | 7.8 / 22.2 | 7.8 / 21.4 |
| Urgent: a fixed high weight and 8 workers (chosen) | 15.2 / 33.6 | 7.8 / 22.1 | 7.7 / 21.4 |

With three more seeds of the first column, the ratio is 0.24, 0.45 and 0.56. The last has a group that lacks three shards, for 7.5 s.

## Wrong guesses
- **"The target limits it."** The sources do. Two targets read 12 shards per stripe from the same 7 disks, and three read 18 from 6. Favouring both targets
  therefore gains little. Favouring one halves the reads that precede the first restored shard.
- **"A factor on the weight is enough."** The weight is the square of the backlog, so a factor of 16 gives way once the slot has a quarter of the others' backlog.

## What is not met
Such a group lacks only one shard within half of the repair, but it is *whole* only at the end, like the others. Urgency for both slots made it whole after 61-80% of the repair,
and left it at the higher risk for that long. Half would need one decoding to produce both shards, which is not built.
