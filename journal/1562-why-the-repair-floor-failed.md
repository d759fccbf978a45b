# Why the repair floor failed

All figures are from the simulator, one run each. Five of 284 `realistic` seeds broke `repair_floor` in 0.6.0; 84 of those seeds were selected for brownouts, expansions and losses.

## A hot disk starved the reads of a rebuild (seed 140)

In a sold-out cluster that expanded, the last six groups of a failed disk stayed pending for over 10 s, and their disks gave repair 5%.

**Wrong guesses.** The expansion looked like the cause, and then a hot target that keeps missing new shards. The targets' queues were empty, and their missing keys were old.

**Cause.** Writers send a hot disk's shards to substitutes, so that disk always has repair writes queued. Those had strict priority over repair reads, and took its whole floor.
A rebuild that needed the disk as a source waited indefinitely.

**Change.** After four requests with priority, another one gets a turn. In the same scenario on 80 disks, the repair had not ended after 19 s, and now ends after 5 s with the floor held.
Voiding the priority once a read has waited for a fixed time lost on paper: on saturated hard disks every read waits about a second.

## The leader's pauses postponed a repair (seed 383)

A leader counts no time while it is paused, so its pauses made a repair start late, and its first window had 4%. A new leader already counted that time. Now the old one does too, for nodes
that had failed before the pause, once they have had 2 s to report. The seed holds.

## What remains

| Seed | Share | Cause |
|---|---|---|
| 536 | 9.8% | A disk fails while all controllers are paused. Only a leader assigns targets. |
| 244 | 11-13% | Two nodes return just after `out_timeout`. The new targets copy from them, which restores about twice as many bytes per second as decoding at the floor, but leaves the other sources idle. |
| 30 | 12.8% | The repair of one disk among 272 ends just after its first window, so the margin is -0.001. Its share falls steadily, probably because the disks that are sources of the most groups bound it. |

A new estimate of repair's wait in the disk scheduler changed nothing in seed 30, because the quotes for background I/O do not use the scheduler.
