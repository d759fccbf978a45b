# The average repair floor, by measurement

All figures are from the simulator, at size scale 4,096, one run each, with saturating tenants.

## Problem
Three guesses made up for the sources that have no repair I/O waiting: a credit and a catch-up at 45% on each disk
([63](063-repair-on-saturated-disks.md)), a factor from the groups per disk, and the square of the disks without I/O
([140](140-tail-of-a-repair.md)). None measured the promised quantity, and they erred both ways:

- Two of eight repairs on 30 to 200 disks averaged 14.6% and 14.7% in a late window.
- Where every disk is a target, repair took 30-40%, also after a pause in which no slot was lost. That broke `overload`. It broke
  `reservation` too, because an overdue spare request at the head of a queue let repair pass the reserved ones behind it.

## Options
| Option | The eight repairs |
|---|---|
| Before | Two broken |
| No catch-up | The same two, by the same amounts. It gained nothing here. |
| That, with the factors updated every tick and not bounded by the unreserved capacity | One broken, and two held by under 1% |
| The leader measures the disks' mean load, and integrates its shortfall | One broken, at 14.6% |
| **That, with the share set at the disks instead of carried by each I/O** | All held, the sold-out one by 0.3% and the others by 5-16% |

The last step was a bug that had been hidden: a long I/O enqueued each slice with the share of its submission, and so undid every raise.

## Decision
The share grows by a factor, so the loop's gain does not depend on how many disks have I/O waiting. It reaches 1 after a shortfall of
ln(1 / 0.15) seconds of the floor, and the load that it aims at, 17.8%, exceeds the floor by that much per window. So there is no constant to tune.
The catch-up, its credit and both factors are gone. A repair that idle gaps pay for leaves the share at the floor.

The price is 17.8% instead of 16.1% on a small, saturated cluster. A longer tail, or a leader's absence while it is needed, can still end a window short.
600 nodes were not run.

## Very slow disks
With I/Os of 0.4 to 1 s, a disk broke its own floor in two ways. A request with priority passed a forced slice, which made two I/Os of waiting. And a slice's
debt lasted 1.5 s, after which the disk recovered and repair was done, so a window held only the debt (4.3% in `brownout.toml`). Both now end within 0.85 s, or after
one I/O. Disks whose slices take less than 0.1 s are not affected. One or three disks 50 times slower went from 13.8% and 12.2% to 30%.

## Result
Of the seeds 401 to 700, 41 lose a node or a disk, or slow one 50 times. All exercise `repair_floor`, and none breaks it. They were not run before the change.

## Left
A window that holds only one second of a disk's waiting, because the node is then killed, can have 12-14% (seed 241): slices of 50 ms are too coarse for it.
