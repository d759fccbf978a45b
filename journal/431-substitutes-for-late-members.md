# Substitutes instead of late members

All figures are from the simulator, at size scale 1,024 or 4,096, one run each, with the sequencers of version 0.4.0.

## Problem
`write-only-loss.toml` broke `reservation`. Its load is 98% of the disks, writes cannot choose their disks, and a write does not
wait for its last shard. So nothing slowed the hottest disks' arrivals: their queues stood at 60 I/Os and the coolest at 18.
A gateway remembered a disk whose write had been overdue, and with two such members it wrote to both *and* to a substitute.
That took 2% of the disks' time, relieved nobody, and every gateway had to learn it by a timeout of its own.

## Decision
The version lookup already returns each member's wait. The gateway keeps the latest quote per disk. A member is late if its
quote exceeds the median by 16 I/O times. One late member still gets its shard, and the others' go to substitutes only (1407a29).

| Late beyond, I/O times | `reservation` margin | Shards on substitutes | Duplicated shards | Mean reserved write, ms |
|---|---|---|---|---|
| Before | -0.0% | 1.2% | 1,679 | 394 |
| Never by a quote | +0.8% | 0.4% | 261 | 369 |
| 24 | +2.2% | 0.7% | 60 | 262 |
| **16** | +2.1% | 1.1% | 30 | 244 |
| 8 | +2.6% | 2.8% | 13 | 192 |

Each shard on a substitute later costs repair a read and a write, so I took the longest queue that the window aims at, and not
the best margin. Sold-out write-only runs with three disks at half speed, or with Zipf keys, broke `reservation` by 0.5% and 2%
before, and held after.

## The cost on a healthy cluster
The same scenario without its loss showed what I had not checked: saturated queues differ by 16 I/Os all the time, and repair took 5.9% of the
disks to bring shards home. So the bound is now *twice* the median plus 16, and a disk queues up to 64 writes that its scheduler would refuse, since
those come back as repair. Repair then takes 2.5%, and tenants complete 95.0% instead of 92.9%. With the loss, the margin is 2.2% instead of 3.0%.
With only the hard bound of 192, a run with Zipf keys had queues of 31 instead of 26 for no gain. These runs had the deadlines of the next version.

Spare writes of one large hot key still caused 10-12% of repair, because their pieces left the head's nine disks to substitutes. That turns spare work into
work at repair's floor. In a congested cluster a spare write now also waits for the hedge delay, and the tenants again have over 90% of the disks instead of 86%.

## What gained nothing
- **A substitute for the one shard that a full queue refuses**, so that repair copies it instead of decoding it. Saturating writes
  cause 7-10% of repair I/O without any fault. It went from 10.2% to 9.7%, and from 7.6% to 7.9%: most of those objects are small,
  and are copied anyway.
- **Not listing a key as missing while its next version is being written.** I suspected that repair restores a hot key for ever.
  It wrote 3,553 shards instead of 3,594.

## Left
A disk that hot keys overload keeps refusing last shards. If it is also a target of repair, its groups stay pending and their
sources idle, which breaks the average floor (seed 220).
