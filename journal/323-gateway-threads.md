# Several threads in a gateway

## Problem

A gateway was one thread, so one S3 endpoint ended at about 3,000 requests per second of the reference mix, and one MinIO
process on 8 cores served more large requests.

## Options

| Option | Result |
|---|---|
| One logic thread, and workers for hashing and coding | Not built. Those are 14% of a gateway's samples, and sockets over 40% ([320](320-real-bytes.md)). |
| Threads that share the connections to the nodes | Not built. Each call would cross threads twice, and a wake-up costs 30 µs. |
| **A whole gateway per thread** | Chosen. No logic changes, and the simulator already runs several gateways. |

- The kernel spreads connections by `SO_REUSEPORT`. The first listener sets it only after its `bind`, so a second process on
  the same port still fails.
- A later thread joins the port once it has the map and the tenants. Metrics are summed, and a drain waits for all threads.
- The default is a thread per usable core, up to 8, because each holds a connection to every node. `cluster up` keeps one
  with simulated disks, which serve less than that, and otherwise leaves half of the cores to the nodes.

## Costs

A connection stays on its thread, so a few busy connections can collide. More threads mean smaller batches, for packets and
for MD5's lanes. The native protocol and injected faults reach only the first thread.

## Against one MinIO process

`benchmarks/s3/compare.sh`: real processes, size scale 1, tmpfs, with the servers and the client on the same 8 cores of an
otherwise idle machine. Requests per second, and µs of CPU in parentheses. Two runs, or one.

| | PUT 4 KiB | GET 4 KiB | PUT 512 KiB | GET 512 KiB |
|---|---|---|---|---|
| 1 thread | 5,572 (835) | 12,931 (176) | 613 (4,341) | 1,721 (1,336) |
| 2 threads | 6,565 (872) | 17,394 (228) | 980 (4,444) | 2,833 (1,354) |
| 4 threads, the default there | 5,329 (1,162), 6,355 (966) | 13,754 (359), 16,507 (291) | 1,339 (4,166), 1,495 (3,639) | 3,587 (1,563), 4,370 (1,258) |
| MinIO 2025-01-20 | 3,621 (2,047), 4,721 (1,581) | 7,248 (1,010), 9,497 (766) | 998 (6,257), 1,164 (5,211) | 3,158 (2,117), 3,770 (1,774) |
| Ratio of the rates | 1.47, 1.35 | 1.90, 1.74 | 1.34, 1.28 | 1.14, 1.16 |

Four threads double the rate of large requests, and tierq now leads in every case, but only the small GET reaches the aim of
1.5. The servers then keep 5-6 of the 8 cores busy and the client needs the rest, so CPU per request is the bound, and
MinIO's shards cross no socket. Small requests cost up to twice the CPU with four threads, since 32 connections fill no batch.
