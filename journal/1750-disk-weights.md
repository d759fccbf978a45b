# Weights for disks of different sizes and speeds

## The problem
Every disk had the same number of slots. With sizes of 1:4, the small disks were full at 40% of the space. Four nodes with a tenth of the speed
got a full share when they joined twelve, which tripled the read p99. With half of the disks three times slower, reservations of 50% of the capacity were
accepted, and at 50% writes the slow disks could not serve them.

## The weight
A disk's share limits two things: the space is used up when the disk with the least size per slot is full, and the time when the one with the least speed per slot is busy.
No weight satisfies both if the sizes and speeds are unrelated. These options were compared by calculation, and only the last was built.

| Weight | Verdict |
|---|---|
| The smaller of the relative size and the relative speed | Equal speeds cap the large disks at the mean, so sizes of 1:4 are full at 70%. |
| By speed while the cluster is empty, and by size as it fills | It gives the most I/O, but moves most data of every mixed cluster once, just when it is nearly full. |
| Size times speed | A disk that is slightly faster fills first, and every noise in the measurement moves data. |
| **Size times a speed factor of at most 1, with a lower bound that rises with the used space** | Chosen. Only disks below 2/3 of the upper quartile's speed lose slots. |

The size is that of the file system, read once. Free space plus the disk's own shards would account for other data on it, but that sum changes all the time,
and on a shared file system each node's weight would follow its own slots.

## No oscillation
The measured speed depends on the load, and the load on the weight, so this is a feedback loop. It has three dampers: a factor changes only by 1.5 times or more,
only after 10 minutes, and each reversal doubles that time. The factor is in the map, so a new leader starts from it. It forgets only the timers.

A new disk must not get a full share for 10 minutes, so it waits 3 s. The first version ended that privilege with the first change. The measurement had not converged by then,
and in the simulator a disk with a tenth of the speed kept 14 slots instead of 3. It now ends when the factor first matches.

A slow disk that lags behind the writes is never complete, and only complete slots could move. Now a disk with a factor below 1 gives up incomplete slots too.

## What is sold
The promises define the capacity as the sum of the disks' speeds, so that figure and `degraded` are unchanged. Admission uses the *deliverable* part.
The strict minimum over the disks would let one slow disk of 7,200 stop all sales, although readers and writers avoid it. A write can do without one of nine members,
so the reference is the disk at 8/9 of the slots. Reservations that were admitted before a slowdown can still exceed it, and the state then stays `ok`.

## Results
| Case | Before | After |
|---|---|---|
| 24 real nodes on tmpfs, 50 and 200 MiB, 384 KiB objects: healthy up to | 40% (earlier survey) | 90%; at 95%, 154 of 266 PUTs get 507. One run, with no slot moved up to 90%. |
| Four real nodes with modeled disks of a tenth of the speed join twelve | A full share; the read p99 at light load went from 24 to 82 ms (earlier survey) | 10 slots against 97. The p99 goes from 14 to 15 ms, and PUTs from 170 to 181 a second. One run. |
| Simulator, half of 48 disks three times slower, 49% load with 50% writes, load from 700 s after the slowdown | `reservation` breaks at a p99 of 2.3 s (earlier survey, load from 6 s) | It holds. Stripe reads have a p99 of 16 ms, and writes of 22 ms. |

With the load from 6 s, the last case is a brownout, and the weights do not act on purpose.
