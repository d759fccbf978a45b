# 63. The average repair floor on saturated disks

## Problem

Each disk gave repair 15% of the time in which repair I/O waited, but the promise also covers the average over all sources
and targets. In `double-dip.toml` that was 9.5% on 600 real nodes (2 disks each) and 13.3% on 60 simulated ones. A source
has nothing waiting while its target writes, and a target at 15% feeds 8 or more sources only 6 reads per write.

## Options

Simulator, 60 nodes, one seed. The scenario's feedback faults differ between rows, so differences under 0.5% are noise.

| Option | Worst window | Remark |
|---|---|---|
| Credit for unused floor time, spent at 45% ahead of spare requests | 13.1-13.4% | The end of the repair is still short. |
| That, with 8 workers per target instead of 3 | 2.4% | Sources refused reads at their queue bound, and 85% of the I/O restored nothing. |
| That, with 3 to 12 workers by the sources' backlog | 12.8-13.5% | The lockstep p99 ratio rose from 1.44 to 1.58. |
| 45% whenever at most 3 repair I/Os wait, without credit | held | Rejected: a single stream took 44%, and reservations without feedback fell to half in the model. |
| Credit, and a target's writes first and at 45% | 14.0-14.3% | |
| **That, with credit growing at 45% while nothing waits** | 13.4%, on one disk | Chosen. On 600 real nodes (1 disk each) the average is still 11.8% in one window. |

The promise is not yet kept in this scenario. One slice is 72 ms on these disks, so a disk that waits for about 1 s of a
window is judged on two slices, and 3% of the I/O is lost to restarts. Untried: the fourth option only while feedback
arrives, and only for as long as the controller sees the average under the floor.
