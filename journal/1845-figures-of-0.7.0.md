# The figures of 0.7.0, against 0.6.0

Real processes on 32 cores that ran nothing else, with modeled disks on tmpfs. "0.6.0" is 75a4175f, which has the write path of a disk ([1507](1507-the-saturation-rate.md)).
The versions ran alternately. Steal is in seconds.

## A stall that no report showed
The chart of `node-loss.toml` at f8540d1e was the first look at the p99 of each second. In all nine runs, under every policy, it rose from 7-20 ms to over 100 ms in second 61.
`report.json` has only the phases before the fault and during repair, so its only trace was a `reservation` that fell 0.02-0.05% short in two of tierq's three runs.
Most benchmarks end within a minute, before `collection_delay` has passed for the first overwritten shard.

With `duration = "100s"`, the p99 stayed at 88-244 ms from then to the end, so this was the steady state. 0.6.0 stayed at 8-33 ms, with a steal of 183.
My guess was hole punching, and it was wrong: the difference of two profiles had no file system in it, only RocksDB's iterators and block checksums.
`LogSpace::plan_step` searched the index for a second's erased entries at once. c781a760 searches at each erasure.

## `node-loss.toml`, size scale 256
| Version | Stripe-read p99 before, ms | During repair | p99.9 | Repair, GB/s | CPU per request, µs | Steal | Broken |
|---|---|---|---|---|---|---|---|
| 0.6.0 | 7.1, 7.4, 6.5 | 9.2, 8.8, 10.0 | 12.9, 13.7, 18.3 | 9.9, 9.8, 9.8 | 291, 291, 291 | 1, 1, 1 | none |
| f8540d1e | 6.9, 7.2, 7.4 | 8.3, 9.7, 7.8 | 10.8, 13.7, 10.2 | 9.8, 9.7, 10.1 | 316, 320, 307 | 1, 3, 0 | `reservation` twice |

The ranges of the p99 overlap, so no gain is shown. A request costs 5-10% more CPU time at this rate, all of it at the nodes.

## `node-loss-s3.toml`, real bytes
| Version | Stripe-read p99 before, ms | During repair | CPU per request, µs | Steal | Broken |
|---|---|---|---|---|---|
| 0.6.0 | 131, 40.8, 21.1 | 11,761; 36.1; 20.3 | 1,380; 1,161; 1,140 | 34, 18, 2 | `answered` and `reservation` in the first |
| 63405100 | 28.3, 22.9, 21.5 | 41.2, 26.2, 21.8 | 1,150; 1,147; 1,142 | 34, 3, 8 | none |

Without steal they are equal. The 11-14 ms that were published for 0.6.0 ([1846](1846-figures-of-earlier-versions.md)) had the shortcut on tmpfs.

## Saturation rates
One search each, so the spread is unknown. The HTTPS search of d0be6a75 reached my timeout of 8 minutes before its last step, at about 9,100/s.

| Workload | 0.6.0 | d0be6a75 | Ratio | Steal |
|---|---|---|---|---|
| Native | 77,100/s, 295 µs; failed at 80,800 | 92,600/s, 251 µs; failed at 96,900 | 1.2 | 57; 2 |
| HTTPS | 5,860/s, 2,912 µs; failed at 6,130 | 8,760/s, 2,373 µs; failed at 9,600 | 1.5 | 9; 59 |

The aim was twice the rate. Only the bound on the p99 stops d0be6a75: it broke no promise at 111,000/s natively or at 15,100/s through HTTPS, where 0.6.0 broke `reservation` at 8,000/s.

## Ceph and MinIO
At d0be6a75, tierq's p99 of large reads during repair was 74, 59 and 101 ms at 60 requests/s, but 1,150, 4,275 and 1,017 ms at Ceph's utilization, with a median of 35 ms.
The steal was 1, 5 and 83, and 1, 274 and 84. That load had never been run. Scans of a cold index blocked the event loop ([1802](1802-two-stalls-of-the-event-loop.md)).
