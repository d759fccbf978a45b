# The figures of 0.7.0, against 0.6.0

Real processes on 32 cores that ran nothing else, with modeled disks on tmpfs. "0.6.0" is 75a4175f, which has the write path of a disk ([1507](1507-the-saturation-rate.md)).
The versions ran alternately, except where a row says otherwise. Steal is in seconds.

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
| c28cb64d, with the fix, alternating with `dmclock-select` on another machine | 9.8, 9.6, 9.1 | 10.1, 10.1, 11.6 | 14.0, 13.0, 17.4 | 9.7, 9.8, 9.8 | 323, 320, 321 | 6, 1, 1 | none |

No gain is shown, and a request costs 5-11% more CPU time at this rate, nearly all of it at the nodes. The aim of 5 ms is missed.
The last row is the published one. It is worse than f8540d1e's before any erasure too, and so is `dmclock-select`'s: 12.1, 13.3 and 11.7 ms against 11.9, 11.3 and 10.9.
That suggests the machine, but the two commits did not run alternately. The other baselines had 17.5 (`throttle`), 29.7 (`dmclock`) and 69.2 ms (`fifo`) at f8540d1e.

## Three runs of 100 s, after the fix
| Commit | Steal | p99 during repair, ms | p99 of each second from 60 on | Broken |
|---|---|---|---|---|
| c28cb64d | 24 | 8.0 | Infinite from second 69 to 96 | `degraded` |
| 472737c3 | 17 | 9.6 | 10-16 ms | none |
| 472737c3 | 51 | 12.4 | 11-19 ms | none |

The first run is not explained. Its p99 was 80 ms in second 43, 540 ms in second 53 and 2.6 s in second 58, so the trouble began before the erasures.
It recovered to 15-40 ms for seven seconds, and then failed reads. It completed 58,000 requests/s instead of 60,600, and the status named a lack of CPU time.
The checker found `reservation` unbroken. The third run had twice the steal without such an effect, and no logs were kept.

## 600 and 1,000 nodes
The first run of `node-loss-600.toml` and the only one of `node-loss-1000.toml` are of f8540d1e, and the second of the former is of 472737c3. Each broke `reservation` and `repair_floor`.
The p99 rose 1.5, 1.4 and, at 1,000 nodes, 2.0 times, against an aim of 1.3. A request took 1,524-1,537 and 2,074 µs. With `--settle-timeout 1s`, the repair at 1,000 nodes had not ended.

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

At 472737c3, with that fixed, the p99 is 131, 102 and 79 ms at 120 requests/s, and 110, 81 and 78 ms at 60. To save time, both rates ran at once, and the peers did not run again.
The medians are 38% and 47% of Ceph's 215 ms, and 3% of MinIO's, so the aim of a fifth is missed against Ceph. tierq repairs over ten times as fast, with its devices 89% busy.
In the 10 s before the repair, Ceph's p99 was 1.4-2.0 s, MinIO's 113-135 ms, and tierq's 36-202 ms; one run of d0be6a75 had 680 ms.

## Not run
There was no time for `devices.toml`, `node-loss-120.toml`, `huvela.toml`, `benchmarks/s3/compare.sh`, the first version, or the fleet's benchmarks on an idle machine.
