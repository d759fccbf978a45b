# Sizing the demo to the available CPU time

**Problem.** The demo was sized by the number of cores that it may use, and pinned its gateways and clients. When builds started beside it on 32 cores, it failed
308,956 requests, and 290 tenants fell short.

All runs are on real processes with modeled disks at size scale 256, on a 32-core machine that builds and tests kept busy. That load was not controlled, and each row is one run.
Nothing is pinned from the second row on. In every run that kept up, the tenants kept the disks 62-67% busy.

| Sizing | Cores | Load average | Requests/s | tierq's p99 in repair | dmClock's | tierq's broken promises |
|---|---|---|---|---|---|---|
| By the cores | 32 | 2, rising to 34 | 36,600 | Requests failed | | `reservation`, `degraded`, `overload` |
| By what spinning threads obtain, times their share; 1,200 requests/s per core | 32 | 40 | 4,481 | 28 ms | 112 ms | None |
| The same at 600 per core, and at least 600 | 32 | 32, rising to 58 | 1,503 | 805 ms | 233 ms | `reservation` by 4% |
| | 32 | 58 | 596 | 185 ms | 678 ms | None |
| | 2 | 35-58 | 596 | 382 ms | 649 ms | `reservation` by 1% |
| **By the idle cores; on a saturated machine by what the threads obtain, up to two** | 32 | 53 | 596 | 182 ms | 619 ms | None |
| | 32 | 33-49 | 596 | 198 ms | 569 ms | None |
| | 32 | 39, rising to 84 | 596 | 187 ms | 615 ms | None |
| | 2, with two spinning programs | 84, falling to 45 | 302 | 506 ms | 1,136 ms | None |
| | 2 | 234, falling to 53 | 302 | 575 ms | 1,266 ms | None |
| | 2 | 40 | 302 | 496 ms | 1,242 ms | None |
| | 32 | 82, rising to 234 | 596 | Requests failed | Requests failed | `answered`, `reservation`, `repair_floor`, `degraded` |

No idle machine was available. The scenarios for 16 and 32 idle cores, of 9,000 and 18,600 requests/s, ran only in the simulator, and broke no promise.

**Wrong guess.** I took the share that spinning threads obtain for CPU time that the cluster can use. But on a saturated machine each message also waits for a time slice,
and a request passes several processes. The third row had 3.5 cores by that measure, used 1.8, and had a median of 85 ms on disks of 4.4 ms. Slower disks make those waits small beside an I/O.

| Other option | Why not |
|---|---|
| Idle time from `/proc/stat` | It is 0 on a saturated machine, whatever share a program can get, and misses the quotas of control groups. |
| Less than 300 requests/s | In the simulator, with no lack of CPU time, 150 broke `reservation` for 1 of 3 seeds. 300 did for 1 of 23, in the first window, and not for the demo's seed. |
| A higher priority | It needs privileges, and takes the time from the user's other programs. |
| Sizing each policy's run anew | The runs would not compare. |
| Repeating a failed run with less load | It would hide a real failure. The demo instead prints how many cores are available after one. |

**Open.** The last row: no measurement before the run can foresee programs that start during it. `test_the_demo_*` shows that.
