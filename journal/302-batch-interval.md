# A batch interval that follows the scarcity of CPU time

## Problem

Nodes batched their events for a fixed 250 µs and gateways not at all. With 120 or 600 processes on 32 cores, nearly every
call then has its own packet and wake-up. `node-loss-120.toml` ran out of CPU time at 65,000 requests/s, and
`node-loss-600.toml` took 1.5 ms of CPU time per request, although its disks are so slow that it could wait ten times longer.

## Options

| Rule | Verdict |
|---|---|
| An eighth of the I/O time, always | Tried first. It delays a cluster of hard disks that has CPU time to spare, and at 600 nodes 3.5 ms batches almost nothing: 24.7 packets for 11.5 calls. |
| **Three times the mean wait for a CPU after a sleep, up to 2 ms** | Chosen. The added delay is of the order of one that the process has anyway, and it lowers the contention that causes it. |
| **Up to half an I/O time, while the loop is over half busy or waits for CPUs** | Chosen in place of the first. Half is the ratio that [17](017-process-stalls.md) found for the reference disk. |

## Measurements

Real processes on 32 cores, one run each. Host A has AVX-512, and host B is older and slower, so only rows of one host compare.

`node-loss-120.toml` at 65,600 requests/s and size scale 256, cut to 11 s on A and 15 s on B. All promises held in every run.

| Host | Factor on the wait | Stripe p50, p99, p99.9 during repair, ms | CPU, µs |
|---|---|---|---|
| A | 0 | 11.0, 53, 988 | 434 |
| A | **3** | 7.3, 20, 69 | 425 |
| B | **3** | 12.3, 39, 114 | 420 |
| B | 6, up to 3 ms, and one more CPU for the nodes | 10.4, 24, 224 | 415 |

CPU time per request hardly moves, because the machine is saturated either way; the rule turns waiting for a CPU into
batching. The simulator's p99 is 3.6 ms, so the aim of three times that is missed. The last row changes two things at once
and has a worse p99.9, so I kept 3.

`node-loss-600.toml` with disks for 35,000 requests/s, at size scale 1,024, **failed in both attempts**:

| Host | Rule | Served per second | Outcome |
|---|---|---|---|
| A | An eighth of the I/O time | 26,100 | 1,025 µs per request; `reservation` and `limit` broken |
| B | The chosen ones | 23,000-29,000 | Busy replies and a p99 of seconds. The five gateways were saturated, 43% of it in `send`, while CPUs were idle elsewhere. |

## What the second failure showed

A gateway starts at most 1 ms of estimated spare work per pass, about 33 reads. That is harmless if the next pass follows at once,
but with an interval of 14 ms it caps the throughput, and it keeps the packets of a backlog unbatched. The budget now covers
the interval. The start window and the widening of lookups would likewise have taken batching for overload, and now allow one I/O time
for it. I found the budget by reading the code, and have not run 600 nodes since, so the scenario keeps its slower disks.

A sixth of that cluster (100 nodes, one gateway, 5,900 requests/s) then ran for 14 s on 8 cores that other work also used, once
with the code from before these rules and once with them. All promises held in both. The newer build also commits on the event
loop on tmpfs, which takes part of the credit.

| | Packets; wake-ups per request | CPU, µs | Stripe p99 before the fault; during repair, ms |
|---|---|---|---|
| Before | 26.4; 12.3 | 1,018 | 275; 1,267 |
| After | 10.0; 2.7 | 658 | 269; 2,091 |

The tail during repair is not explained. The simulator, without any CPU cost, has 177 and 467 ms, so the aim that repair raises the
p99 by at most half is missed even there.
