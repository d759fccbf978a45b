# Scale-out on separate machines

## Problem

`tierq load` ran in one process and knew of no fault, so it could neither load a large cluster nor judge a repair.

| Question | Chosen | Rejected |
|---|---|---|
| Load from several machines | The runner drives `tierq load-generator` processes, and takes each clock's offset from the shortest of 20 round trips. A tenant stays on one generator, so its history has one clock. | Wall clocks, which may differ by more than a request takes |
| How the run learns of a loss | From its own samples: a process that never answers again | A command in the config file that causes the fault. It would need access to the machines. |

All figures are from real processes on virtual machines, one run each, with `benchmarks/scale_out/run.sh`. Their traffic
goes through a tunnel in user space, and their processors differ. The build is that of commit 5823950 with the changes of
[84](084-idle-wake-ups.md), before merges were spread out after a node loss. The runs on 2 cores lack those changes.

## Saturation

| Disks | `batch_interval` | 15 machines | 30 | 60 | Per machine, 60 / 15 |
|---|---|---|---|---|---|
| Reference | default | 80,212/s, disks 92% busy | 104,634, 61% | 79,200, 24% | 25% |
| Reference | 5 ms | | | 94,851, 28% | |
| Half speed | 5 ms | 41,590, 95% | 82,908, 94% | 172,735, 94% | 104% |

The first row looked like a collapse. The tunnel's two processes took 1.2-1.3 cores of a machine at every size, while the
node and gateway fell from 1.3 to 0.7. A gateway talks to every node, so with four times the peers, a pass has a quarter of
the messages for each, and the same requests take more packets. That led to `batch_interval`.

It gained only 20%, and the reason was a second limit that I had missed: in all four runs with reference disks the median
latency was 42-52 ms. A saturating tenant lowers its concurrency until requests take 100 I/O times, which is 50 ms. On this
network much of that is gone before a request reaches a disk, so these runs measure latency, not capacity. Half-speed disks
double that target, and then 60 machines serve twice the requests with slower disks. Half-speed disks without batching were
not run, so the gain of batching by itself is known only from the second row.

## A machine lost at peak

One machine, with its node and gateway, is cut off silently. `saved` and `answered` held in every run, and `repair_floor` in all but the last.

| Machines x cores | Disk slowdown | Requests/s | Stripe-read p99 before, during repair, ms | `reservation` |
|---|---|---|---|---|
| 15 x 2 | 4 | 12,299 | 145, infinite | 53 tenants short, by up to 1.0%; 4,050 requests failed |
| 15 x 2 | 10 | about 5,000 | not kept | 1 short, by 0.1% |
| 15 x 4 | 6 | 8,413 | 79, 86 | 3 short, by up to 0.6% |
| 15 x 4 | 10 | 5,051 | 59, 65 | held |
| 30 x 4 | 10 | 10,094 | 150, 152 | 14 short, by up to 2.0% |
| 60 x 4 | 10 | 20,153 | 118, 104 | 1 short, by 1.3% |
| 60 x 4 | 40 | 5,039 | 392, 387 | held |
| 60 x 4, 10 nodes each | 100 | 20,107 | 356, 5,518 | 357 short, by up to 28%; `repair_floor` broken too |

A reserved request may be 100 ms late, or ten I/O times. Where the p99 is near that before the fault, a few tenants fall
short. At 30 machines the slowest gateway was on a host that later took 1.5 of its 4 cores; that machine was replaced before the
runs with a loss at 60.

With 600 nodes, the lost machine takes ten nodes and 12,000 slots. The p99 rose to seconds for about 15 s, and 99,873
requests were queued. My guess is that the merges and the first connections between 590 nodes exceed the tunnel's packet
rate. It was not traced.
