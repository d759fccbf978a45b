# Measurements on block devices

All figures are from real processes and real bytes, on loop devices of 8 ms and 200 MB/s that a FUSE server delays. No physical disk was used.
**The machine had 32 cores and a load average of 75 to 130 throughout.** Most runs had a niceness of -10, but the kernel threads of the loop devices did not.
A direct read of 4 KiB from another program took 8.5-8.6 ms. Most rows are one run, so they are weaker than three alternating ones.

## The testbed
`tierq bench` serves the devices itself. It speaks the FUSE protocol without a library, so that the packaged program gains no dependency.
The mounts are in a namespace of the run, so that a killed run leaves none. The server is outside it: as its last process, it would wait for an unmount that only it can serve.

Preloading and the final read-back bypassed the scheduler at first. The nodes measured that as slowness, and reported a fifth of their capacity. On real devices both now queue.

## A flood
Eleven nodes on XFS with 2 MiB of page cache each. A gold tenant sends 40 requests/s through S3, beside 256 connections that repeat requests of 512 KiB.

| Version | The flood's requests/s | Its device writes per request | Gold's failures | Gold's p99 of large reads |
|---|---|---|---|---|
| Modeled disks, two runs | 193, 193 | | 0 | 46, 56 ms |
| 0.6.0 on devices | 0 | | 22% | Most fail |
| Scheduled, with nominal costs and the old storage | 19 | 55 | 0 | 98 ms |
| With measured costs | 79 | 9.5 | 0 | 92 ms |
| With the shard log, and the index on the same device | 135 (70%) | 3.5 | 0 | 81 ms |
| **With the index in memory, standing in for flash**, two runs | 172, 179 (89%, 93%) | 1.1 | 0 | 60, 59 ms |

An index on the disk makes about 2.7 device writes for each synced commit, and no scheduler sees them. A log for it that is written over zeros should save most of that, and was not tried.

## Losing a node
The same cluster at 60 requests/s, with the index apart. The p99 of large reads during repair is 52 ms, against 43 ms on modeled disks: 1.2 times, where 0.6.0 had 2.6.
Repair restores 9.1 MB/s against 10.4, which is 88%, where 0.6.0 had 63%. A window has few large reads, so that p99 is nearly a maximum.

## The promises
`scenarios/devices.toml` has a flood and a node loss. Four runs on ext4, at several commits of this work:

| Promise | Result |
|---|---|
| `saved`, `answered`, `limit`, `repair_floor` | Held in all four. Repair got at least 17% on every disk. |
| `reservation` | Held once. Short by 0.03%, 0.3% and 5.6% in the others. No request of the gold tenant failed. |
| `degraded` | Broken in all four, by the capacity's worst sample: 13%, 17% and 26% too low, and once by the read-back above. |

The miss of 0.03% is a burst of latencies of up to 173 ms as the flood starts. In the run with 5.6%, the load generator itself sent up to 87 ms late.
The simulator holds all promises on this scenario. That suggests the machine's load as the cause, but no run on a quiet machine has shown it.

## Capacity and slow disks
Eleven nodes. The capacity is a fraction of that of eleven devices of 8.02 ms, sampled every 5 s for 25 s. One device then slows fourfold.

| `disk.io_time` | Load | Capacity | The disk is named after |
|---|---|---|---|
| 0.8 ms | None | 0.87, then 0.92-0.93 | 2.6 s |
| 80 ms | None | 0.88, 0.88, then 0.91-0.92 | 2.6 s |
| 0.8 ms | 100 reads/s | 1.05-1.09 | 0.8 s |
| 80 ms | 100 reads/s | 0.84-0.89 | 0.5 s |

The last row misses 10%, as did an earlier run of it with 0.82-0.88. The cause was not found.
On a device that is mostly idle, the measured time includes the wake-ups on both sides, so the capacity is low by those.

A device that hung for 22 s failed one of its node's two disks after 10 s, and rejoined. No request failed, and the slowest took 67 ms.

## Repair's floor in restored bytes
Beside 200 unreserved readers, the bytes that repair restored on ext4 without a journal were worth 13.1% of the disks' time at one I/O per shard, and 13.9% with the index apart. Modeled disks give 17.3%.
Repair is charged its measured time. A write there made two device writes, so a shard costs 8 I/Os instead of 7, and the devices were only 90% busy.
Charging repair only the price of its writes would raise the figure, and take the difference from the 20% that is left beside a sold-out cluster's reservations. It was not tried.
The reserved tenant's p99 beside those readers was 73 and 95 ms, against 54 and 52 ms alone.
