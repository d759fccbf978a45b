# Restarts, sweeps and repair with many objects

## Method
`benchmarks/data_scale/measure.py`: 12 real nodes on tmpfs, each with 2 disks of 4 ms, 1,200 groups and a block cache of 8 MiB.
The stores are filled directly with S3 objects of 16 bytes; 10 million make 7.5 million records and 1.6 GB per node. The load is 1,000
requests/s with 10% PUTs, and every GET is verified. The machine's load average was 25 to 150 on 32 cores, and the versions did not
alternate, so bytes and CPU time say more than latencies. Sweeps and losses ran once per cell.

## Restart
The node is killed under load and stays down for 3 s. Three restarts per run.

| Objects | 0.3.0: votes; whole | Now: votes; whole | Its CPU time, 0.3.0; now |
|---|---|---|---|
| 100,000 | 1.7-1.8 s; 1.7-1.9 s | 0.13-0.14 s; 0.40-0.65 s | 0.8-0.9 s; 0.11-0.13 s |
| 1 million | 4.4-5.1 s; 18-29 s | 0.15-0.17 s; 0.57-0.65 s | 13-17 s; 0.13-0.15 s |
| 10 million | Not run | 0.23-0.25 s; 0.50-0.64 s | 0.18-0.20 s |

Earlier runs on a busier machine voted after 0.15-0.33 s with 100,000 objects and 0.34-0.38 s with a million. The last tenfold step costs
1.56 times the time to the vote. I did not find out why; opening more tables is a guess. 30 million records per node were not run.

## One node's idle sweep
| Objects | 0.3.0 | Now |
|---|---|---|
| 100,000 | 93 MB, 2.3 CPU-seconds | 0.94-0.98 MB |
| 1 million | 927 MB, 28.2 CPU-seconds | 0.98 MB, 0.18 CPU-seconds |

The 9,600 calls are all that is left, and wake-ups are their cost: 0.55 s one group at a time, 0.18 s in batches of 8, and 0.07 s in
batches of 32. With 32, the heap of 11 simulated nodes crept up by 0.7 MB over four hours before it levelled off, which the test for
leaks refuses. Buffers that keep their largest size are the likely cause.

## Loss of a node
| Objects | Version | GET p99 before, during | Nodes' cores | Shards in each of the first 5 s |
|---|---|---|---|---|
| 100,000 | 0.3.0 | 11.6, 42.3 ms | 1.1 | 1,831-2,094 |
| 1 million | 0.3.0 | 11.6, 46.2 ms | 2.7 | 1,092-1,725 |
| 100,000 | A page per 2 ms | 12.8, 17.2 ms | 1.3 | 1,931-2,162 |
| 1 million | A page per 2 ms | 16.4, 24.2 ms | 2.1 | 1,830-2,184 |
| 10 million | A page per 2 ms | 10.2, 30.2 ms | 7.4 | 1,837-2,013 |
| 3 million | A page per 10 ms | 12.7, 21.8 ms | 3.1 | 1,847-1,877 |

The full rate is about 2,000 shards/s. The gain at 100,000 objects is the new policy's: with the old one, this code had 11.3 and 62.7 ms.
I had guessed 0.4 ms of CPU time per page. It is about 1.2 ms with compactions, so the first pace took most of a core on every node for 21 s.
The slower one was not run with 10 million objects. Its rate does not depend on the size, but 1.7 times the p99 misses the aim of 1.5. Repair alone,
which fills otherwise idle disks here, accounts for 1.35. The next step is to pace pages by the loop's lateness, and to scan off the logic thread.
