# Figures of 0.5.0 and 0.6.0

`docs/performance.md` now has only the figures of 0.7.0. These are the ones that it had before, from real processes on 32 shared cores with modeled disks on tmpfs.
"This version" is 0.6.0, at f10c8103. It and 0.5.0 ran alternately, and both committed to RocksDB on the event loop, which no deployment does ([1507](1507-the-saturation-rate.md)).

## Losing a node at peak load

`node-loss.toml` loses one of 18 nodes under 60,000 requests per second, over the native protocol at size scale 256. The
strongest baseline is [`dmclock-select`](281-strongest-baseline.md), which has the same data path. Its slice is set to match the repair rates.

```sh
benchmarks/node_loss/compare.sh build/bin/tierq scenarios/node-loss.toml results 3 tierq dmclock-select:slice=512KiB
```

| Three runs, cut to 25 s with the kill at 5 s | Stripe-read p99 during repair, ms | p99.9 | Repair, GB/s | CPU per request, µs | Steal, s |
|---|---|---|---|---|---|
| This version | 6.9, 7.0, 6.7 | 8.1, 8.5, 8.1 | 10.3, 10.3, 10.5 | 264, 259, 253 | 0, 0, 0 |
| 0.5.0 | 6.6, 7.9, 6.2 | 8.1, 25.8, 8.0 | 10.6, 10.6, 10.7 | 235, 232, 224 | 0, 0, 0 |

No run broke a promise. The four gateways are nearly saturated, so steal can overload them. The baseline was last
[measured with 0.5.0](402-headline-of-0.5.0.md): in the quietest of three series, tierq's p99 was 0.56-0.78 of the
baseline's, which repaired 1-4% faster.

## Real input

`node-loss-s3.toml` offers 20,000 requests per second through signed S3, with real bytes for tenants and repair (size scale 1),
and verifies every body. That is the edge of what this machine carries.

```sh
build/bin/tierq bench scenarios/node-loss-s3.toml --out results
```

| Three runs | Stripe-read p99 during repair, ms | Repair, GB/s | CPU per request, µs | Steal, s | Broken promises |
|---|---|---|---|---|---|
| This version | 14.1, 12.6, 11.4 | 2.5, 2.6, 2.7 | 1,072; 1,033; 1,009 | 3, 1, 0 | none |
| 0.5.0 | 27.6, 10.9, 9.4 | 2.4, 2.7, 2.8 | 1,096; 974; 940 | 6, 4, 0 | none |

By [extrapolation](462-gateways-of-the-real-input.md), 2 million such requests per second need 2,150 busy cores, with 150 gateways of 8 cores.

## 600 nodes

`node-loss-600.toml` offers 16,700 requests per second of 3,000 tenants. This version is [worse](1000-cost-of-0.6.0.md) here.

| Three runs | Stripe-read p99 during repair, s | CPU per request, µs | Packets per request | `reservation` | `repair_floor` |
|---|---|---|---|---|---|
| This version | 2.0, 1.7, 1.7 | 1,445; 1,438; 1,425 | 35, 36, 36 | Broken for 197, 117 and 79 tenants, by up to 50% | Broken: 14.7-14.9% |
| 0.5.0 | 0.83, 0.78, 0.80 | 1,285; 1,286; 1,266 | 23, 23, 23 | Broken once, for one tenant, by 0.2% | Broken: 13.6-14.4% |

## Other figures

Each is from one to four runs, on commits shortly before 0.5.0. The journal entry has the method.

| What | Result | Journal |
|---|---|---|
| `node-loss-120.toml`, size scale 256 | 65,700 requests/s, with a p99 of 12.5-14.2 ms during repair | [452](452-what-is-left.md) |
| 49 separate machines of 4 cores, size scale 256, no fault | 154,000 requests/s. One run of four broke `reservation`, by 0.4%. | [480](480-promises-on-separate-machines.md) |
| 600 nodes on 60 machines, one of them lost, size scale 256 | At 20,000 requests/s the p99 rises 1.6-1.8 times, and `reservation` breaks by 1-5% | [481](481-losing-one-of-60-machines.md) |
| One gateway on 8 cores against one MinIO process, real sizes: GET and PUT of 4 KiB, and of 512 KiB (`benchmarks/s3/compare.sh`) | 1.9-2.1, 1.4-1.6, 1.4-1.5 and 1.3-1.4 times its rate. The reference mix takes 670-680 µs of CPU time per request. | [461](461-cpu-from-disk-to-client.md) |
| Overwriting 4 KiB objects on ext4 (`benchmarks/s3/amplification.sh`) | 10 times their bytes written, and 5 times their space. Two syncs make a PUT 19-32% slower than one did. | [463](463-small-objects-on-ext4.md) |
| Losing a node with 10 million objects in the cluster (`benchmarks/data_scale/measure.py`) | The p99 rises 1.3 times with disks 60% busy, and 1.5-1.7 times at 22% | [470](470-copying-just-ahead-of-repair.md) |
| A node's restart with 1 and 10 million objects | It votes after 0.19 and 0.23 s | [470](470-copying-just-ahead-of-repair.md) |
| A listing: a page of 1,000 keys; one key after deleting all of 60,000 | 55-80 ms of CPU time; 26-53 ms, on a busy machine | [471](471-listing-price-and-tombstones.md) |
| 300 TB of repair at 60% load, with disks of 8 and 0.5 ms (simulator, `full-node.toml`) | 600 nodes: 1.3 hours and 16 minutes. 40 nodes: 18.8 and 3.4 hours. | [473](473-how-long-300-tb-take.md) |

The last figures for `huvela.toml` and for 1,000 processes are those of [version 0.3.0](181-scalability-of-0.3.0.md).
