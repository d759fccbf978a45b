# The tail of `node-loss-s3.toml`

## Problem

At 20,000 requests per second the stripe-read p99 during repair was 18-21 ms, against an aim of 15, and some runs fell
behind. [320](320-real-bytes.md) had found that more gateways did not help.

## Runs

Real processes at size scale 1, on an idle machine with 32 cores of an older EPYC model. The scenario was cut to 9 s, with the
kill at 2 s and 1.7 GB of cold data per node. Each row is one run of about 20,180 requests per second and 2.6 GB/s of repair.
No run broke a promise. All had Reno and the single copy of [461](461-cpu-from-disk-to-client.md).

| Gateways, load generators | Stripe-read p50, p99 during repair, ms | Gateways, nodes, µs | Generators kept up |
|---|---|---|---|
| 9, 2, pinned | 6.7, 132 | 382, 529 | No |
| 10, 3, pinned, three runs | 7.4, 162; 7.2, 179; 7.5, 173 | 416-421, 553-565 | No |
| **12, 3** | 5.8, **11.4** | 477, 580 | Yes |
| The same on a later commit, two runs | 6.0, **13.1**; 6.0, **14.6** | 488, 598; 483, 593 | Yes |

Ten gateways are 84% busy on average, and their p99 is over 100 ms before the fault too, so presumably one of them
saturates. Twelve are too many for the runner to pin, so the kernel can also move them off a slow CPU, and the generators stop
polling. These runs do not separate the two effects. The scenario now has twelve. That costs 10% more CPU time per request,
because each gateway batches less.

The earlier commit had huge pages, which changed nothing: with ten gateways, 179 ms and 984 µs with them, 173 ms and 998 µs without. In
the 2 s before the kill, which include the start of the load, the p99 of twelve gateways was 28-40 ms.

With the generators, 24 of the 32 cores are busy, so 35,000 requests per second would need 42. That rate was not tried.

## Two million requests per second

| | µs per request | Busy cores | Provisioned |
|---|---|---|---|
| Gateways | 483 | 970 | 1,190 threads at the 1,680 requests per second that hold the tail: **150 gateways of 8 cores** |
| Nodes | 590 | 1,180 | 1,690 cores at 70%, under 3 for each of 600 nodes |
| Sum | 1,073 | **2,150** | **2,900** |

This extrapolates from 18 nodes on loopback. The nodes' figure includes 130 kB of repair traffic per request, far more than
one lost node causes in such a cluster; without repair or a disk model they took about 370 µs, or 740 cores. Encryption, and
the fewer messages per wake-up among 600 nodes, add to both rows.
