# The repair of small objects waited for the network

**Problem.** A disk ran three jobs at a time. The copy of a small object takes two round trips and two short I/Os, so the disks were mostly idle.

**Change** (96aef730). Only stripes count toward the three. While fewer than three repair I/Os wait at the disk, it runs up to eight jobs.

Simulator, 20 nodes of six reference disks, a round trip of 2 ms, 200,000 objects of 4 KiB and little load, one run each:

| | Last slot, s | Repair's share | Small-read p99, ms |
|---|---|---|---|
| Three jobs | 2.35 | 15.8% | 4.90 |
| Eight | 0.96 | 36.1% | 4.91 |
| **Eight while the disk's queue is short** | 1.13 | 32.4% | 4.91 |

The condition keeps further writes with priority off a disk that is already the bound. I added it for the failure below, which it did not cure.

## A missed write waited behind safer stripes
`RepairTest.StatusCounts*` then failed for 5 of 130 seeds, against 1 before: a group lacked four shards for two seconds. Two of its slots were being rebuilt, and two old members had each missed a write.
Such a stripe has only six shards, but its member first rebuilt its own urgent slots, whose stripes have seven ([1671](1671-repair-by-risk.md)).

| Those missed writes get | Failing seeds |
|---|---|
| The first job of their disk | 3 of 33, which include the known ones |
| **Also the urgent weight at the sources** (697e1c30) | None of 23, which include the known ones |

With the additional workers of an urgent slot as well, `KnownIssueLostObjects.*` no longer showed its flapping, in five seeds of five. I did not find out why, and left those workers out.

**Tests.** `RepairTest.DistantNodeCopiesEightSmallObjectsPerDiskAtATime` fails without the first change, and `.StatusCounts*` without the second.
