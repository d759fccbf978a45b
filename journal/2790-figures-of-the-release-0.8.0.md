# The figures of the release 0.8.0

[Performance](../docs/performance.md) has the tables. "0.8.0" is 4c5be5af, and "0.7.0" is abdb1ea4. Later fixes were not timed; they concern late nodes, recovery, listings, shard reads and the admission of throttled requests.

All runs were real processes with modeled disks on 32 quiet cores of one machine, whose memory was written once beforehand. Each of three rounds ran, in this order:
`node-loss.toml` and `node-loss-s3.toml` with 0.7.0, both with 0.8.0, `dmclock-select`, one other baseline, and `node-loss.toml` for 100 s. No run was discarded or repeated.
The chart has every run of 65 s of 0.8.0, from `benchmarks/node_loss/p99_by_second.csv`.

## What the tables omit
| Run | Stripe-read p99.9 during repair, ms | Full redundancy, s | Failed requests |
|---|---|---|---|
| `node-loss.toml`, 0.7.0 | 9.4, 10.3, 9.3 | 23.2, 23.9, 23.7 | 124 each |
| `node-loss.toml`, 0.8.0 | 11.5, 9.5, 10.9 | 23.4, 23.2, 23.3 | 124 each |
| The same for 100 s | 7.7, 7.4, 8.6 | 23.0, 22.8, 22.6 | 227, 224, 227 |
| `dmclock-select` | 13.0, 13.7, 12.8 | 22.3, 22.4, 22.1 | 146 each |
| `throttle`, `dmclock`, `fifo` | 23.5, 36.1, 85.7 | 50.9, 44.3, 21.9 | 0, 71, 0 |
| `node-loss-s3.toml`, 0.7.0 | 41.0, 27.5, 47.3 | 11.0, 11.3, 11.1 | 43 each |
| `node-loss-s3.toml`, 0.8.0 | 72.3, 24.1, 21.0 | 11.1, 11.1, 11.2 | 43 each |

`throttle` and `dmclock` missed `repair_floor` by under 1%.

## CPU time and latency
By the medians, a request needs 12% less CPU time than with 0.7.0 natively, and 6% less through S3. The native 269 µs are 8% more than 0f900a02 took on another machine, and equal to c150fca7's ([2664](2664-what-the-fixes-of-outages-cost.md)).
0.7.0 took 306 µs here and 310 there, so the machine does not explain the rise. It is not traced to one change.

The native p99 during repair shows no gain: 8.5, 7.2 and 8.9 ms against 7.5, 8.0 and 7.6. The two worse runs had 41 and 10 s of steal. The runs of 100 s have the same repair, and had 6.4-6.7 ms with almost none.
0.7.0's published 10.1-11.6 ms came from another machine, so the lower headline is no gain of this release.

Garbage collection is cheaper. In seconds 60-64 of the runs of 65 s, the p99 of a second was 5.4-8.3 ms, against 8.4-27.4 ms with 0.7.0.
In two of the long runs it still rose, from a median of 5.1 ms in seconds 40-59 to 7.3 and 7.7 ms in the last ten. Nothing later was measured.

## One stall
The third run of 100 s had a p99 of 220 and 174 ms in seconds 67 and 68, and 6.0 ms in the next, with 2 s of steal in the whole run. One tenant fell 0.44% short of its reservation.
The window of that shortfall and the logs were not kept, so neither the link to the stall nor its cause is shown. The overload of [1845](1845-figures-of-0.7.0.md) did not recur.

## 124 failed requests
The known issues listed 124 failures of one run ([1803](1803-the-schedulers-checks-of-0.7.0.md)) as unexplained. All six runs here have exactly that count.
In the history of a smaller cluster with the same tenant `capped` and the same duration, there are 124 too, and all are that tenant's writes, refused as busy. That is its limit at work, so the row no longer names them.

## The figures that these replace
0f900a02 against 0.7.0, alternately, with under 10 s of steal. [2254](2254-figures-of-0.8.0-on-one-machine.md) discusses them.

| Scenario | Version | Stripe-read p99 before the loss, ms | During repair | Repair, GB/s | CPU per request, µs | Runs that broke `reservation`, by under 1% |
|---|---|---|---|---|---|---|
| `node-loss.toml` | 0.7.0 | 8.7, 27.0, 6.4 | 9.0, 26.8, 7.8 | 9.9, 9.6, 10.2 | 310, 311, 295 | The third |
| | 0f900a02 | 88.3, 5.8, 5.8 | 153, 6.7, 6.7 | 10.1, 10.2, 10.5 | 255, 246, 249 | The first |
| `node-loss-s3.toml` | 0.7.0 | 28.9, 19.3, 92.9 | 210, 19.9, 20.0 | 2.5, 2.5, 2.5 | 1,219; 1,154; 1,154 | The first |
| | 0f900a02 | 10.2, 11.4, 10.7 | 13.3, 14.7, 255 | 2.6, 2.5, 2.6 | 1,051; 1,067; 1,068 | None |

The baselines as published with 0.7.0. [1845](1845-figures-of-0.7.0.md) has tierq's own runs, whose p99 was 13-18 ms once garbage collection had begun.

| Policy | Stripe-read p99 before the loss, ms | During repair | Repair, GB/s | CPU per request, µs | Steal, s | Broken promises |
|---|---|---|---|---|---|---|
| `dmclock-select:slice=512KiB` | 7.8, 6.5, 7.5 | 12.1, 13.3, 11.7 | 10.1, 10.1, 10.5 | 319, 314, 313 | 5, 1, 2 | none |
| `throttle` | 10.0 | 17.0 | 4.4 | 309 | 9 | `limit`, `repair_floor` |
| `dmclock` | 19.0 | 31.4 | 5.2 | 325 | 15 | `limit`, `repair_floor` |
| `fifo` | 11.9 | 69.4 | 10.7 | 314 | 43 | `limit` |
