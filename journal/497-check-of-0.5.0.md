# The independent check of 0.5.0

**Problem.** [The last runs](496-the-independent-check-again.md) shared an overloaded machine, and so could not tell the
product's failures from the machine's. These ran on idle virtual machines of 8 cores, with real processes and real bytes.
No check was changed. No run lost a write, returned a wrong result, left a request unanswered or passed a limit.

| Commit | Run | Requests | Broken |
|---|---|---|---|
| 4218b42 | `short`, `full`, `operator` | 7,464; 62,398; 64,746 | none |
| baf950d | `full` | 62,976 | none |
| baf950d | `operator` | 56,863 | `reservation` of `fixed_rate`, whose limit equals it: 97.7% in 5 windows |
| baf950d | `operator`, seed 5 | 54,423 | none; finding 1 of [365](365-check-under-saturation.md) is gone |
| 4218b42 | `slow-disks` | 149,103 | Finding 1 |
| baf950d | `slow-disks` | 144,591 | Findings 1 and 6 |
| baf950d | `slow-disks`, seed 2 | 146,808 | Finding 1; `isolation`, 48.8 ms against 48.5 |
| 4218b42 | `scarce-cpu` | 104,052 | `reservation` (94.0%), `weight` (a factor of 3.9), `isolation` (1,020 ms against 19); finding 2 |
| baf950d | `scarce-cpu` | 110,703 | `reservation` (92.4%), `weight` (2.2), `isolation` (326 ms against 18), `overload` (85%); finding 2 |
| baf950d | 12 machines | 200,002 | Findings 3, 4 and 7; `isolation` as the load starts, 132 ms against 65 |
| baf950d | 12 machines, with keepalive | 273,215 | Findings 3 to 6; `isolation` 2 s after a gateway's partition, 117 ms against 82 |
| baf950d | Soak, 30 minutes | 510,891 | `reservation` of `fixed_rate`: 199.996 of 200 units in 4 windows |
| baf950d | Soak, 8 minutes, beside 24 busy loops | 100,496 | none |

The 12 storage machines and 3 gateway machines had 2 cores each. They had power losses of one, two and twice of all, an empty
disk, partitions in one and both directions, and 22 s of 5 to 8 ms of delay with 1% loss. The soak's nodes kept 57 open files,
and their memory grew by 5.0%, 3.3% and 3.0% between the last two thirds.

## Findings

1. With gold at 72% of the capacity, silver lacks 3.0% to 3.8% of the capacity while earlier classes get just over the bound
   of 3% (5% to 6% before). `fixed_rate` keeps 8 or 9 points more of its reservation than its tier.
2. On one core the status changes 5 to 8 times in 100 s, and at times names gold as shed. The check counts any `degraded` for
   CPU time as broken, which is too strict, but the promise also excludes flapping.
3. Two nodes return after their repair has begun, one of them empty. For 35 s they are under 15% and about 35% busy, while all
   other disks are full, so the mean is 84% to 86%.
4. If further nodes are cut off during that refill, unreserved reads that have waited 10 to 20 s get a 503: 1 and 23 of them.
5. A tenant of 5 units per second got 92.4% in 9 windows when two nodes were cut off in one direction.
6. One status sample showed the full capacity as a node returned, before the recorded end of its outage. In `slow-disks` the
   node's log has it serving 27 ms before that end, so the record is late, and the status right.
7. After a power loss of all, `weight` broke, the disks were 60% busy and seven reservations were up to 1.2% short. I took that
   for the product's fault, but 571 of the check's requests were waiting 60 s on dead connections, so that tenants asked for
   exactly their reservations. Its connections now send keepalive probes. With the same faults, the disks were then 100% busy
   and every reservation held after both power losses.

## Two findings of [an earlier soak](460-descriptors-and-reader-threads.md#soaks)

Its record was not kept, and neither finding recurred in the two soaks above.

- **The disconnected put** is probably the race with the close of an idle connection, which HTTP/1.1 cannot avoid and SDKs
  retry. Of 600 puts that boto3 sent after 19.98 to 20.01 s of idleness, 6 lost their connection, all within 14 ms of
  `s3.client_timeout`. None was applied. The check still counts such a request as unanswered.
- **The reservation at 89.9%** is unexplained. Even at a load average of 41 on 8 cores, the worst window had 100.4%.

## Five new scenarios

No file was changed after its first run. They use size scales of 128 to 512. All five held every promise that they exercise in
the simulator at 8a7ff05, 4218b42 and baf950d, and with real processes on idle machines at the last two. None exercises
`isolation`. The first real runs, at 8a7ff05, shared 4 cores with compilers, and all failed:

| Scenario | Broken on shared cores |
|---|---|
| `office-hours` | `reservation`, by 2.5% |
| `hot-aisle` | `reservation`, by 28%, and `degraded`, by 16%, amid 10,000 failed attempts per second |
| `live-migration` | `overload` (69%), `degraded` (for CPU time, with every reservation served), `reservation`, by 0.1% |
| `release-day`, S3 | `reservation`, by 0.2% |
| `video-origin`, S3 | The preload never ended. At 4218b42: `reservation`, by 0.8%. |

That preload hit a livelock of conditional writes. On disks of 8 ms, 16 concurrent creations of one bucket took 0.1 s, 64 took
2.3 s, and 256 all failed after 10 s (0.4.0 needed 3.5 s; one run each). At baf950d, which lets one write per key and gateway
thread run ballots, 256 take 0.3 s. The check had missed it, because only five of its clients contend.
