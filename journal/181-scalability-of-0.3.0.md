# Scalability of version 0.3.0

These figures predate the sequencer, the digests and encryption by default. They are the last ones for an idle cluster of
1,000 nodes and for 60 separate machines.

Figures for one machine are from a virtual machine with 32 AMD EPYC cores, with data on tmpfs. Each figure is from one run,
unless it is a range.

## Growth with nodes and tenants

```sh
benchmarks/control/growth.sh /dev/shm/growth 1000 300 30000
```

The script measures an idle cluster of real processes: 12 disks per node, two gateways and five controllers. Memory is the
resident size of a role's largest process, of which about 19 MiB are shared libraries. The last column is from version 0.3.0,
and the others are from 0.2.0.

| Nodes, tenants | 60, 300 | 60, 30,000 | 1,000, 300 | 1,000, 30,000 | 1,000, 3,000 |
|---|---|---|---|---|---|
| Start-up, s | 4.7 | | 12.6 | | |
| Map download per node, kB | 236 | | 3,918 | | |
| Traffic of all controllers, kB/s | 114 | 114 | 1,680 | 1,698 | |
| Memory of a node, MiB | 25.9 | 25.9 | | | 40.8 |
| Memory of a gateway, MiB | 28.6 | 91.9 | 45.2 | 104.2 | 45.3 |
| Memory of a controller, MiB | 29.1 | 67.7 | 53.8 | 83.1 | 58.7 |
| CPU of all nodes, controllers and etcd, cores | 0.68 | 0.67 | 2.09 | 1.97 | 1.94 |
| `tierq status`, ms | 37 | 38 | 104 | 85 | 73 |
| `tierq tenant apply` of all tenants, s | 0.05 | 1.04 | 0.08 | 0.82 | 0.14 |

The map and the control traffic grow with the nodes. Gateways and controllers grow by 1-2 KiB per tenant, at either cluster
size, and nodes not at all, so nothing grows with tenants times disks. `shares.md` has the cost of active tenants.

## Node loss at other sizes and loads

```sh
tierq bench scenarios/node-loss-600.toml --out /dev/shm/tierq --policy tierq --settle-timeout 20s
tierq bench scenarios/node-loss-600.toml --out /dev/shm/dmclock --policy dmclock --settle-timeout 1s
```

`node-loss-600.toml` and `node-loss-1000.toml` have 3,000 tenants and a size scale of 1,024. Their disks are slowed down until 32
cores can serve the load, to 60 and 125 ms per I/O. Each range covers three runs of real processes at commit `88a1545`, with
one seed and alternating policies. Latencies are those of stripe reads, none of which failed.

| Nodes, policy | 600, `tierq` | 600, `dmclock` | 1,000, `tierq` | 1,000, `dmclock` |
|---|---|---|---|---|
| p99 before the fault, ms | 514-576 | 1,377-1,537 | 1,065-1,204 | 2,052-2,220 |
| p99.9 before the fault, ms | 1,612-1,759 | 2,059-2,109 | 2,597-2,976 | 3,202-3,783 |
| **p99 during repair, ms** | **684-699** | 1,995-2,071 | **1,567-1,682** | 3,944-4,043 |
| Its worst 10 s, ms | 684-699 | 2,034-2,109 | 1,567-1,746 | 3,971-4,193 |
| p99.9 during repair, ms | 1,324-1,358 | 3,484-3,653 | 2,699-4,210 | 4,885-5,163 |
| **Repair, GB/s** | **1.03-1.06** | 0.40-0.42 | **0.35-0.46** | 0.16-0.19 |
| From the fault to full redundancy, s | 8.9 | 19.2-20.1 | 9.7-10.6 | 17.9-19.8 |
| Requests/s | 16,754-16,763 | 16,691-16,706 | 13,340-13,355 | 13,233-13,242 |
| Tenants' disk utilization | 59% | 55% | 58% | 53% |
| Start-up, s | 4.7-5.3 | 5.1-8.5 | 11.7-13.1 | 10.8-16.9 |
| Memory of the largest node, MiB | 40.3-40.9 | 37.8-38.2 | 42.5-43.3 | 39.6-39.8 |
| CPU per request, ms | 1.32-1.34 | 1.16-1.25 | 1.65-1.68 | 1.34-1.45 |
| Broken promises, in each run | none | `reservation`, `limit`, `repair_floor` | none | `reservation`, `limit`, `repair_floor` |

Repair raises `tierq`'s p99 by 21-33% with 600 nodes, and by 32-58% with 1,000. With `dmclock`, 68 to 84 tenants fell short of
their reservation, one tenant completed 2.6 to 2.8 times what its limit allowed, and the worst disk gave repair less than 1% of the time in
which repair I/O was waiting. These scenarios do not exercise `degraded`, `weight` or `overload`.

Hundreds of processes that share a few cores handle about one message per wake-up, so a request takes several times the
CPU time that it takes on 18 nodes.

`performance.md` has `node-loss-80.toml` and `node-loss-hdd.toml`.

## Separate machines

`benchmarks/scale_out/run.sh` starts each machine's processes and the load; its header has the usage. A storage machine
has 4 cores, a node with 12 disks, and a gateway. Two, three or five machines with 8 cores run etcd, the controllers and the load
generators. There are 15 tenants per storage machine, or 5 with `full` and `saturate`, and the size scale is 256.

These are virtual machines on shared hosts, whose speeds differ. Their network is a tunnel with round trips of 3 ms or
more, which takes up to 1.3 cores of each machine.

| Storage machines, default settings | 15 | 30 | 60 |
|---|---|---|---|
| `full`, an open loop at the disks' capacity: requests/s | 78,841 | 159,233 | 309,265 |
| **Per machine** | **5,256** | **5,308** | **5,154** |
| Disk utilization | 89% | 89% | 86% |
| Requests that stayed refused as busy | 1.2% | 0.4% | 1.9% |
| Stripe-read p50, ms | 58 | 70 | 141 |
| `saturate`, a closed loop that backs off at 50 ms: requests/s per machine | 5,280 | 5,426 | 1,251 |
| `peak` with `DISK_SLOWDOWN=10`, one machine cut off: requests/s | 5,049 | 10,095 | 20,151 |
| Stripe-read p99 during repair, ms | 83 | 114 | 151 |
| Repair, GB/s | 0.52 | 1.24 | 2.39 |
| Tenants short of their reservation | none | none | 11 of 900, by up to 3.3% |

- **Throughput scales, and latency grows with the number of peers.** A process makes at most 16 small sends per round-trip
  time. Beyond that it batches them for up to four round trips, and 8 ms at most. On 60 machines, a request then takes 50 ms
  on this network at a quarter of the disks' capacity, which is where `saturate` stops.
- **`reservation` needs a network whose delays are small beside its allowance** of 100 ms or ten I/O times. With
  `DISK_SLOWDOWN=40`, every promise held on 60 machines in an earlier build. `saved`, `answered` and `repair_floor` held in all these runs.
- **600 nodes on 60 machines** (`NODES_PER_MACHINE=10 DISK_SLOWDOWN=100`) served 20,107 requests per second in an earlier build. Losing a machine
  with ten nodes lost no data, but raised the p99 from 0.36 to 5.5 s and broke `reservation` and `repair_floor`.

## Repair trade-offs

These are simulator runs with one change each. The first table is `node-loss.toml`, cut to 12 s with the fault at 2 s.

| `--policy` | Stripe-read p99 during repair, ms | Repair, GB/s | Repair's share |
|---|---|---|---|
| `tierq` (slices of 256 KiB, no ceiling) | 3.7 | 9.2 | 34% |
| `tierq:slice=64KiB` | 3.1 | 5.0 | 33% |
| `tierq:slice=1MiB` | 8.8 | 11.4 | 34% |
| `tierq:repair_ceiling=0.25` | 3.5 | 6.7 | 25% |
| `tierq:repair_ceiling=0.15` | 5.1 | 4.0 | 15.5%; breaks `repair_floor` |

The slice size trades the tail against the repair rate. A ceiling gains almost nothing, and one at the floor is worse in both.

The second is `lockstep-repair.toml` (600 nodes with one slow disk each), cut to 40 s with the fault at 10 s.

| `scatter_width` | Stripe-read p99 before, ms | During repair | Its worst 10 s | Repair, GB/s |
|---|---|---|---|---|
| All nodes (the default) | 93 | 146 | 150 | 0.38 |
| 40 | 103 | 131 | 150 | 0.04 |
