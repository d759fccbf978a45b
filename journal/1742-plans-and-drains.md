# Predicting a repair, and faster drains

## Predicting a repair
`tierq plan` runs in the command, on a copy of the map. It places the lost slots with the controllers' planner, spreads each slot's reads over
its sources until the busiest disk can shed no more, and divides that disk's work by the time that the tenants leave.

The first version took the number of I/Os from the status: objects, their bytes and their shards' bytes. The factors 4 and 1.5 give the bytes of small and of
large objects, but not their numbers. It guessed 16 KiB per small object and half an empty stripe per large one. That was right for one mix and wrong
for the next. A further stored counter would need a recount of every record. So the leader now reads a few whole groups, which are a random sample because keys are hashed.

`fleet_simulation`, one run each. Unless stated: 30 nodes of 2 disks of 8 ms, objects of one full stripe, and one lost node. The error is that of the prediction.

| Case | Measured, s | Error by the counters | By the sample |
|---|---|---|---|
| Idle | 6.9 | +41% | -2% |
| Disks 35% busy | 11.3 | +41% | -3% |
| Objects of 4 KiB to 8 MB, 40% busy | 17.3 | +1% | -1% |
| Objects of 4 KiB, 40% busy | 4.2 | -9% | -11% |
| A rack of 3 nodes, objects of 200 kB, 25% busy | 26.3 | 0% | -1% |
| Two nodes, with a repair ceiling of 30% | 47.0 | +42% | -1% |
| 120 nodes with disks of 50 ms, 49% busy | 20.2 | +35% | -10% |
| 12 nodes with disks of 30 ms, 89% busy | 265 | +84% | +23% |
| Adding 3 nodes, idle | 26.9 | +38% | -5% |
| Adding 10 nodes, 35% busy | 25.1 | +39% | -3% |

**Wrong guess:** that the error at 89% came from the pacer, which aims 19% above the floor. The plan now counts that too, and the error stayed at +23%. The likely cause is that the
idle time is a small difference of two large figures there. Two cases that were run only afterwards: saturated disks, 167 s and 0%; 24 nodes of 3 disks with three sizes and writes, 63% busy, 50.5 s and +5%.
No prediction was compared with real devices, where the network or CPU time may be the bottleneck.

## The forecast
The leader fits a line to the shards' bytes, one sample per minute for up to a week, and gives each node its present part of the growth.
Free space was the other candidate, but it jumps when a node goes down or a compaction runs. The samples are not stored, so a new leader starts anew.

## Drains
A drain copied every shard from its one source, in that disk's idle time. The rule by which repair chooses between a copy and decoding now applies to a
drain too, with the queues of the class `rebalance`: it decodes if the copy would take more than twice as long. Decoding takes 7 I/Os instead of 2, but only idle time.

| Simulator, 30 nodes of 2 disks, one run each | Copies only | Now |
|---|---|---|
| Idle | 31.9 s | 9.7 s |
| Disks 35% busy | 33.6 s | 12.8 s |

`max_moves_per_disk` still bounds the gain at 8 targets per drained disk. Lifting it was not tried: each move leaves its group a vote short for a moment.

With 11 nodes, two drained and two lost, repair waited for ever beside nine running nodes. Lost slots that find no destination now get a second pass that includes
the draining nodes. An emptied disk is left out of it, because it can refill its own slot.
