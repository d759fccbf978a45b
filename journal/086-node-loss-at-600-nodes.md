# A node loss with 600 and 1,000 processes on one machine

All figures are from real processes on 32 cores, at size scale 1,024, one run each.

| Nodes | Disk slowdown | Cold data per node | Requests/s | CPU per request, ms | `repair_floor`; the other promises held |
|---|---|---|---|---|---|
| 600 | 100 | 3 GB | 19,197 | 1.4 | 14.7% in a late window |
| 600 | 120 | 1 GB | 16,772 | 1.5 | 14.6% in a late window |
| 1,000 | 200 | 400 MB | 16,695 | 1.7 | No repair for 20 s |
| 1,000 | 250 | 400 MB | 13,356 | 1.9 | held |

## The controllers starved

In the first run with 1,000 nodes, the nodes used 22.5 of the 24 CPUs that they shared with the controllers and etcd. The
leader changed eight times, and no term lasted long enough to mark the dead node out. The benchmark now gives the control
plane two CPUs when there are eight nodes or more per CPU, as separate machines would. The next run had no change of leader,
but it also had a fifth less load, so the gain of each is not known. A controller that has to share a saturated machine is
still exposed to this.

## The end of the repair

Near its end, a repair must either use 15% of its disks or finish within the window. The lost node's 1,200 groups have two or
three cold shards each, so all of the work is issued at once and the slowest group sets the end: after 14 s of repair with
1 GB, when a window is only 170 I/O times. The simulator broke the same promise with 3 GB, so CPU is not the cause. My guess
is a target disk with a hot key, which gives repair only its floor while the group's eight sources are idle. Choosing repair
targets by load would address that. Still less cold data would probably pass, but would leave little repair to measure.

## The request rate

The goal was 50,000 requests per second. In a profile at 600 nodes, the kernel has 40% of the samples, led by wake-ups and
context switches, tierq 23% and RocksDB 12%, and no function of tierq has 2%. A node gets a message every few milliseconds, so
nothing is batched and its caches are cold.
