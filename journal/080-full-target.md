# The full target: 600 nodes and 2 million requests per second

## Sizing the scenario

- **Cold data.** A full node's repair takes longer than the run. The default of 250,000 cold objects gives three per
  group, and a 400 MB shard would not finish in the measured time. With 1 million objects and 600 GB per node there are
  12.5 shards of 40 MB in each of the lost node's 1,200 groups. That costs a preload of about two minutes.
- **128 gateways**, which is `node-loss.toml`'s rate per gateway. The default would give 334.

## Results

One run at 5d43743; the figures are in docs/performance.md. Every exercised promise held. It ran for 29 minutes, at
250 µs of CPU per request, preload and checks included. The goal was 10 minutes; see the
[previous entries](039-parallel-simulation.md) for what bounds it.

We had expected the record and the checkers to need work. They did not: 60 million rows take 3.9 GB, and all checkers
and the report together took 46 s.

The quota protocol before 5d43743 scaled badly at the start, when 3,000 tenants meet 128 gateways:

| | Before | At 5d43743 |
|---|---|---|
| p99 of all requests in the first 0.4 s | 156 ms | 43 ms |
| Largest function in the profile | `ClaimTable::read_claims`, 8% | not measured |

The start still sets the p99.9 before the fault, 48 ms. From 5 s until the fault, the p99 of all requests is 3.2 ms.

## What bounds the repair

219 GB/s meets 300 TB in 30 minutes (167 GB/s), and misses 16 minutes (312 GB/s). The involved disks gave repair 29.7%
of their time, of about 39% that tenants leave.

- **The ramp.** Each target starts three shards at once and they finish together, so little is restored in the first
  4 s. From then until 28 s, the backlog fell by 38 GB/s, which is 267 GB/s of traffic.
- **Coverage.** The 1,200 groups have 9,600 sources, which fall on the 7,188 disks at random. By the Poisson
  distribution, a quarter of the disks have none, and 38% of the sources share a disk with two or more others.

We tried two placement changes against the second. The test is 600 nodes almost without load, with 500,000 cold objects,
one simulated run each:

| Placement | Traffic in the first 9 s, GB/s | Fault to full redundancy, s | Lowest mean share of sources and targets |
|---|---|---|---|
| Random disks | 390 | 20.0 | 34% |
| Targets prefer disks that are not sources | 402 | 20.1 | 34% |
| And each slot's disk is chosen to spread every node's sources: 12% share a disk with two or more others | 420 | 18.2 | 29% |

The gain is smaller than we had guessed, probably because six objects per group make the fullest group's target the
bound. The change also lowers the mean share that `repair_floor` judges, since more disks count. It has not run under
load at 600 nodes, so it is not merged. It is commit dab0de8, on the branch `repair-source-spreading`.

## The spike in the write-latency chart

It was an artifact. A request that is in flight at the fault counts for the phase after it, and the chart used the same
table. The capped tenant's writes wait for up to 7 s, so all of them landed in the fault's step. Charts now plot a
request at its arrival.
