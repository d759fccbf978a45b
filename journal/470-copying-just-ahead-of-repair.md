# Copying records just ahead of repair

## Problem
With 10 million objects, the loss of a node more than doubled the p99 of small GETs ([343](343-measurements-with-many-objects.md)).
A profile of one node showed its logic thread 43% busy, a third of that with the copy of records. Each node copied 6,400
records per second, and its repair used 400 of them. Long passes and waits for a CPU also lengthen the
[batch interval](302-batch-interval.md), which a GET pays at four hops.

## Design
- Each disk copies one page at a time, for the group with the shortest list of missing shards, and only when that group or
  the disk is about to run out. Apart from that, a node copies ten pages per second.
- A group that lacks another member copies at full speed. That now includes a rebalancing group with one member down.
- A joining member refuses lookups, which cost five ninths of its group's lookups a second round trip. A lookup now asks one
  more member for each slot that has a backfill.
- The source reports its shards' bytes, so the backlog includes what has not been copied yet. The controller
  therefore adds its mean slot only for a member without a page; at first it counted the others twice.
- Audits and the erasure of ended tenures take a step per 10 ms instead of 2 ms.

The first and third were measured only together. The price is a late vote: 18 minutes here instead of 2. Until then, tombstones
are not purged, and a listing takes its second attempt, with nine reporters. The planner also moves a slot away from a slow or full
disk only once its member votes.

## Measurements
`benchmarks/data_scale/measure.py`: 12 real nodes with 2 disks of 4 ms, 10 million objects of 16 bytes, size scale 1.
Repair has its full rate in the first second of every run.

| Machine | Version | Requests/s | GET p99 before; during, ms | Nodes' cores | Shards/s |
|---|---|---|---|---|---|
| 24 cores, load average 50 | 0.4.0 | 1,000 | 12.7; 28.0 | 4.6 | 1,850 |
| 8 pinned cores, load average 30 | The old pace | 1,000 | 10.6; 23.4 | 4.8 | 1,900 |
| The same, load average 70 | New | 1,000 | 12.1; 18.6 | 2.6 | 1,960 |
| The same, load average 60 | New | 2,700 | 33.2; 30.8 | 2.6 | 970 |
| The same, load average 40 | New, 14cb9a6 | 2,700 | 15.0; 19.8, then 15.3; 19.9 | 2.3 | 970 |
| 32 quiet cores | New, 94b4efd | 1,000 | 9.6; 14.9, then 8.6; 14.8, then 9.9; 14.8 | 2.0 | 2,030 |

So on a quiet machine the factor is 1.49 to 1.72 with the disks 22% busy, which misses the aim of 1.5 in two runs of three. With the
disks 60% busy, as in the main job, it is 1.3. One million objects gave 13.6; 18.0 and 11.8; 18.1 on the pinned cores.

## What is left is one I/O
The simulator has no CPU costs. With the same disks, a round trip of 1.2 ms and 100,000 objects, its p99 is 6.8 ms without repair and
11.0 ms with it. Repair fills the idle disks, and its I/O of 4 ms cannot be sliced or preempted. None of these removed that:

| Guess | Result |
|---|---|
| A read arrives just after a repair I/O has started. Let a slow disk wait for announced reads (c156e81). | 10.6 ms, and 4% less repair (simulator). No gain on real processes. |
| The floor's shallow bucket lets repair pass waiting reads. Switch the floor off. | 10.8 ms (simulator) |
| The tenant has no reservation. Give it one. | 10.9 ms (simulator) |
| Bound the batch interval by a sixteenth of an I/O time instead of half. | 9.0; 14.9 ms with 3.2 cores, on the pinned cores. Both figures fall by 3 ms, so the factor rises. |

## Restarts and sweeps
On the quiet machine, nine restarts each: a node votes after 0.14-0.21 s (median 0.19) with 1 million objects and 0.20-0.28 s
(median 0.23) with 10 million, a factor of 1.2. The restart's code is unchanged, so the 1.56 of entry 343 was mostly noise. What does grow
is the first read of each table's index and filter: 20 ms at 7.5 million records per node, by a profile. That extrapolates to
about 0.3 s at 30 million records, which were not run.

An idle sweep with a million objects takes 1.03 MB and 0.07 CPU-seconds: 0.11% and 0.25% of 0.3.0's. It merges 32 groups at
a time again. The growth that had forced 8 was the simulator's own: a heap profile showed 0.85 MB in its pool of packet buffers, each of
which kept the largest size that it ever had. Without the pool, the test for leaks passes unchanged, and `large-objects.toml` takes 5.0 and 5.2
CPU-seconds instead of 5.2 and 5.4.
