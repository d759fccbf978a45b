# What a call costs in the runtime

## Problem
The aim was half the CPU time per request, both on 600 nodes, where no call shares a packet, and on 18 nodes near saturation. **The runtime's changes give a fifth in the first case
and under a tenth in the second.**

## Method
Real processes on four cores of a machine with a load average of 40-70. Runs of one build in turn differed by 25%, and so did simultaneous ones. So the two or three clusters of a comparison ran at
the same time in their own network namespaces, with all gateways pinned to one core and all nodes to two others. Two clusters of one build then mostly agree within 3%. Sometimes one falls into
a pattern with twice the wake-ups, and differs by a quarter. The batch interval follows the contention, so compare only within a row.

| Load | Cluster | Requests/s | Packets per request |
|---|---|---|---|
| Sparse | 12 nodes, 4 gateways, disks of 8 ms, native, encrypted, size scale 256 | 424 | 30 |
| Dense | 11 nodes, 1 gateway, disks of 1 ms, native, plain, size scale 256 | 3,100 | 6-10 |
| S3 | 11 nodes, 1 gateway, disks of 3 ms, real bytes, the reference mix | 517 | 30 |

`perf record -p` raised a node's CPU time by 60%, because it reprograms a timer at every context switch, and shows that as `finish_task_switch`. Use `perf record -C`.

## Result
46f6a0cc against the same commit with only the changes of [2380](2380-tls-records-without-libssl.md) to [2383](2383-reusing-freed-blocks.md). Gateways and nodes together, in µs per request, three pairs:

| Load | Before | After | Change |
|---|---|---|---|
| Sparse | 1,995, 2,153, 2,106 | 1,624, 1,620, 1,627 | -19 to -25% |
| Dense | 440, 443, 486 | 436, 500, 419 | -14 to +13% |
| S3 over HTTP | 1,404, 1,825, 1,877 | 1,349, 1,574, 1,747 | -4 to -14% |
| S3 over HTTPS, all traffic encrypted | 2,496, 2,490, 2,253 | 2,014, 1,984, 1,857 | -18 to -20% |

In the dense row, one cluster of the second and of the third pair had the other pattern of wake-ups. Steadier pairs on later code gave 4-5% for 2383, and 5% for 2381.
With all other changes of this release, HTTPS with all traffic encrypted cost 0, 17 and 8% more than plain HTTP in three pairs.

## What did not help
| Attempt | Result |
|---|---|
| A timer heap with four children per entry (6568a7fc), or eight | `restore_heap` had 3.5% and 2.0% of the samples of an overloaded gateway's core, against 2.1%. |
| Prefetching a connection and its TLS keys before `recv` (f22eb75f) | Gateways -10 to +5%, nodes nothing: about 1% in all. |
| Sleeping for a batch only from a higher event rate | For random arrivals, the present threshold should add up to 45% of wake-ups in a narrow band. The change added 3-15% of them, and 2-5% of CPU time, presumably because events come in bursts. |
| `SCHED_BATCH` for a node's worker threads | Within 3% in five of six pairs. |
| Arming the timerfd less often | Not built: it has 0.4% of the samples. |

ThinLTO gave 2% earlier ([110](110-build-and-allocator-options.md)). Profile-guided optimization was not tried, because it needs a second build or a committed profile.

## What stands in the way
System calls per request, with 12 nodes, 8 gateways, 1,260 requests/s and 10 packets with calls per request:

| | `send` | `recv` | Sleeps, each with one `epoll_wait` | `timerfd_settime` | Hand-overs to a worker thread |
|---|---|---|---|---|---|
| Gateways | 10.2 | 9.9 | 1.5 | 0.4 | |
| Nodes | 9.6 | 9.2 | 2.6 | 0.6 | 2.0 |

A message takes one system call at each end. `send`, with the receiver's TCP input, has 32% of a gateway and 19% of a node, and `recv` 9% and 6%.
No function of the runtime has more than 2% of either, and the entry into the kernel has under 1%, which bounds what io_uring's batches could save.

The same call costs 25 µs at both ends in a loop over 600 connections, and about 130 µs as a share of the sparse load, with the node's work. I had blamed the wake-ups, but runs with 10 and with 22 of them per
request cost the nodes about the same. The cost follows the machine's load instead: each process finds its sockets and its objects gone from the caches. So what remains is to make fewer calls, and to touch less memory in each.

Through S3, a large object's time at the gateway is the kernel's two copies, MD5, SHA-256 and the CRC. Parsing HTTP has 1% of the samples with objects of 4 KiB, and SigV4 2%, so both are unchanged.
