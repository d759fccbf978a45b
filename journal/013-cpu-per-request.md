# CPU per request

## Problem

The first real run of `node-loss.toml` took 339 µs of CPU per request, and stripe reads had a median of 6.2 ms where the
simulator has under 3 ms. The difference is CPU time: the four gateways were 100% busy. All figures here are from real
processes at size scale 256 on a 32-core AMD EPYC virtual machine.

## Roofline

A request is about 10 calls. Between 4 gateways and 18 nodes they batch, so the cost is per pass and not per call: a
gateway's pass sends to and receives from 22 sockets, and a loopback send runs the receiver's TCP stack too. A gateway
therefore uses a whole core at any load, and its spare time shows up as shorter passes. A read crosses it three times.

The profile of that run, as shares of the product's samples: system calls 41% (send 24%), RocksDB gets 20%, RocksDB writes
8%. In the gateways, `_int_malloc` was 13% and `memmove` 10%. A dependent load from 8 MB took 200 ns while other jobs ran,
with or without huge pages, so most user time is cache misses.

## Changes

`node-loss.toml` cut to 16 s, otherwise idle machine, one run each. Latency is of stripe reads during repair, and its p99
is dominated by the map change in so short a run.

| Build | CPU, µs | Of that, nodes | p50, ms | p99, ms |
|---|---|---|---|---|
| Before | 357 | 287 | 8.1 | 26.0 |
| All changes, passes 200 µs apart | 323 | 253 | 4.8 | 11.8 |
| The same without the record cache | 361 | 290 | 5.8 | 19.3 |
| The same without batching | 348 | 277 | 5.2 | 11.6 |
| Passes 300 µs apart | 319 | 248 | 6.2 | 13.6 |
| **Passes 400 µs apart** | 285 | 215 | 5.0 | 11.7 |

The 300 µs run is out of line with its neighbours, which shows the noise of single runs.

- **Record cache**, 38 µs. It replaces the storage's direct-mapped value cache ([31](031-rocksdb.md)), whose 16,384 slots
  were shared with shards while a node has 64,000 records. It holds no shard data, so the size scale does not flatter it.
- **Batching**, 63 µs. A node sleeps until 400 µs after the start of its previous pass. The disks keep their own
  timelines, so this delays replies and costs no capacity. The median is no worse than without it, presumably because the
  gateways receive fewer and fuller packets. A single client on an idle cluster can lose up to 400 µs per step.
- **Smaller lookups and mimalloc** were not measured apart. A lookup now keeps one copy of each distinct record, and wakes
  its coroutine only to decide something. They cannot lower the gateways' CPU time, which is always a core each. The first
  row against the two rows that lack one change suggests that they give most of the gain in the median.

## What did not help

At half the load on a busy machine, two runs each:

| Change | CPU, µs | p50, ms |
|---|---|---|
| None | 481, 460 | 8.5, 8.7 |
| The kernel's BBR instead of Reno | 470, 464 | 9.1, 8.2 |
| Gateways batch by 300 µs too | 455, 458 | 9.8, 8.5 |

I expected BBR's pacing to delay small messages, and it did not, so the socket option was removed again. Half the load
costs half as much again per request, because the passes remain.

Several measurements on 18 cores beside compilers told almost nothing: every variant collapsed for lack of CPU. It did
find the bug in [14](014-overloaded-gateway.md).

## Next

1. One round trip for reads: with a cached record, a gateway can send the shard reads with the lookup.
2. Shard gets and memtable inserts, which were 7% and 11% of 18 cores' samples after the record cache.
3. The merges after a map change, which put a spike into the first second of repair.
