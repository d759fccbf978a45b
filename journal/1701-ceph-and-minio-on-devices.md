# Ceph and MinIO on the same devices

`benchmarks/peers/run.sh` starts one system on 11 loop devices of 8 ms and 200 MB/s, which the device server of `tierq bench` delays. It writes 12,000 objects, sends the reference load through S3 at 60 requests/s,
removes one process or drive, and starts the repair 10 s later. Every body is checked. The versions are Ceph 18 of Debian 13, MinIO of 2025-01-20, and commit c6122656.

**This is one run of each, and the host withheld CPU time from both peers' runs:** 331 and 488 s of waiting on 32 cores, against none for tierq. So it shows that the benchmark works, and is no result to publish.

| Reads of 512 KiB, p99 in ms | tierq | Ceph | MinIO |
|---|---|---|---|
| Before the fault | 36 | 118 | 80 |
| In the 10 s after it | 46 | 1,246 | 100 |
| During repair | 66 | 239 | 2,911 |
| Repair, MB/s of lost shards | 7.4 | 0.36 | 0.44 |
| Utilization of the devices before the fault | 31% | 54% | 65% |

The goal of a fifth of the peers' p99 is missed against Ceph, at 28%, while tierq repairs twenty times as fast. Its devices are 89% busy then, so a lower repair rate is the first thing to try.
`--utilization` compares at equal utilization, and has not been run.

## Choices
- tierq's index shares the device with its shards, because Ceph's does. On flash it had a p99 of 52 ms ([1632](1632-measurements-on-block-devices.md)).
- 12,000 objects give a repair with over 500 large reads. With 3,000, a p99 was nearly a maximum.

## What is unfair
- Against the peers: the same rate loads their devices twice as much. They erasure-code the 4 KiB objects that tierq copies. Their recovery settings are the defaults, and their repairs are cut off after 45 s. Ceph's rate is an estimate.
- Against tierq: MinIO is one process, whose shards cross no socket. Ceph runs without authentication, scrubs and logs.
