# Process stalls in the tail

## Problem

On real processes the p99 was 4.6 ms above the median, where the [queue model](016-wait-forecast.md) has 1.5 ms. A stripe
read needs six nodes twice. If a node is stalled for 1.5% of the time, about 9% of the reads meet a stall.

I logged every pass over 1.5 ms with its CPU time and its run-queue time, and traced context switches with `perf`.

## Changes

`node-loss.toml` cut to 11-13 s, size scale 256, 32 cores, one run each. Latency is of stripe reads from 2 s after the start
of repair. Identical runs differed by up to 15% in the median.

| Step | p50 | p99 | p99.9 | Node CPU per request, µs |
|---|---|---|---|---|
| Start | 6.1 | 15.2 | 22.0 | 242 |
| Each node on its own CPU, load generators never sleep | 5.6 | 17.4 | 21.7 | 188 |
| Memtable size drawn per node from 2-4 MiB, compactions at nice 19 | 6.0 | 11.1 | 14.0 | 188 |
| The wait forecast | 5.3 | 10.0 | 12.6 | 184 |
| Controllers and etcd off the nodes' CPUs | 5.4 | 10.7 | 13.4 | 181 |
| RocksDB's background threads off them too, at normal priority | 5.1 | 7.0 | 8.5 | 176 |
| **Passes 250 µs apart instead of 400** | **4.6** | **6.4** | **7.4** | 194 |

- **Pinning** saves a fifth of the nodes' CPU time, because a cache miss costs about 250 ns on this virtual machine and a
  migration empties the L2 cache. It first made the tail worse: a compaction then shared the node's only CPU.
- **Memtables filled in lockstep.** All 18 nodes take the same writes, so all flushed within the same 0.8 s, and the median
  of that time was 18 ms. Reads route around two or three slow nodes, but not around all.
- **Pinning is done by the benchmark, for every policy.** It stands in for a machine per node. It is not a gain of the
  product, and applies only if there are enough CPUs.

## What did not help

| Attempt | Result |
|---|---|
| Compactions under `SCHED_IDLE` | p99 10.6 ms. The scheduler still gave them whole 4 ms ticks, 220 ms in 2 s over all nodes. |
| Nice 19, and a 100 µs time slice for the event loop (`sched_setattr`) | p99 8.2 ms. Better, but a starved compaction can hold RocksDB's mutex on a busy machine. |
| Huge pages for the heap | 184 against 188 µs, within the noise. |
| tcmalloc instead of mimalloc | 181 against 188 µs, within the noise. |
| Passes 200 µs apart, before the stalls were fixed | No gain in p99, for 31 µs. |

A second thread for a gateway's sends was not built. Sends take 175 µs of a 420 µs pass, so it could save at most 0.9 ms
per read, for up to 66 µs of CPU per request.

## What bounds CPU per request

Per request, from a profile during repair with passes 400 µs apart:

| | Gateways | Nodes |
|---|---|---|
| `send`, with the receiver's TCP stack | 31 µs | 50 µs |
| Other system calls | 7 µs | 38 µs |
| RocksDB gets | | 39 µs |
| RocksDB writes and compactions, partly system calls | | 38 µs |
| Everything else | 28 µs | about 60 µs |

A send costs 9-12 µs and a RocksDB get about 12 µs, nearly all of it cache misses. System calls alone are over 120 µs at
these pass intervals, so 150 µs per request needs passes several times longer, and the tail pays for each one three times.
Unix sockets or a cache of shards would lower the figure on one machine at size scale 256, and neither would in a real
cluster, so I used neither.
