# No collapse when CPU time runs out

## Problem
With the gateway scheduled (journal 270), the simulator's CPU model (272) still collapsed when the nodes were the bottleneck.
Their passes exceeded the 40 ms after which a node counts as silent, requests failed over and looked up again, and that kept the
passes long. Shrinking the spare window by the lateness in receipts does not help: receipts stop, and reserved work has no window.

## Decision
`StartWindow` bounds the lookups in progress by their own latency, which contains no disk time. Requests then wait in the
gateway's CPU queue, in the order of shedding. A lookup that takes four times as long as usual leaves the window, so paused nodes
block nobody. Reserved work that is overdue there in two reports makes the cluster `degraded`.

Simulator, 12 nodes with 5% of a core each (the first fit of the costs), size scale 256, requests/s:

| Offered | Without the window | With it |
|---|---|---|
| 8,000 | 7,846 | 7,846 |
| 32,000, mostly unreserved | 1,172 | 8,034 |
| 16,000, all reserved | 178, and 11 nodes marked down | 9,131 |

## What failed
- **A minimum window of 8.** On a machine loaded by other programs, lookups are slow whatever the gateway does. Goodput fell to
  1,500/s with the gateway 36% busy. The minimum is 64.
- **Subtracting each node's least recent round trip.** It includes the standing queue, so the target crept up by 20 ms a second
  to the estimate's cap. Only a round trip that is seen at the minimum window counts now.
- **Letting reserved requests wait until their deadlines** queued 77,000 of them. Refusing them after 250 ms instead, with clients
  that try ten times, left a simulated gateway almost only refusals (74 successes/s). Reserved work now has a larger budget per pass,
  which helps only where a pass reads a bounded amount: on real sockets, not in the simulator. That gain is not measured.

## Real processes
`benchmarks/overload/sweep.py`, size scale 256, one run of 15 s each on a quiet machine, clients on other cores, no retries by bronze.
Goodput in requests/s; 0.3.0's failures are errors after seconds in its sockets, and the new ones are busy replies.

| Nodes, cores | Offered | 0.3.0 | Its errors | Now | Errors and timeouts | Broken now |
|---|---|---|---|---|---|---|
| 18, 4 | 20,000 | 19,632 | 0 | 19,626 | 0 | |
| | 40,000 | 26,350 | 0 | 20,614 | 0 | `reservation` |
| | 80,000 | 25,408 | 760,011 | 17,777 | 0 | `reservation` |
| | 80,000, a node lost | 20,022 | 804,677 | 14,854 | 0 | `reservation` |
| | 80,000, all nodes paused for 5 s | 13,406 | 192,974 | 11,639 | 0 | `overload` |
| 120, 8 | 15,000 | 14,722 | 0 | 14,422 | 0 | |
| | 30,000 | 22,077 | 0 | 18,659 | 0 | |
| | 60,000 | 18,313 | 490,025 | 18,541 | 0 | |
| | 60,000, all nodes paused for 5 s | not run | | 9,361 | 0 | `overload` |
| 600, 30 | 60,000 | not run | | 17,789 | 0 | |

0.3.0 broke `reservation` in every row above 20,000 but the pause, where it broke `overload`. It did not collapse in these runs, and its
goodput is higher: its longer queues batch better, and its figure includes the backlog that it serves after the load ends.
Goodput at four times the load is 86% of the peak with 18 nodes. Repair took 70% of the disks' time, far above its floor, at the
expense of tenants' CPU time. A node loss among 120 did not end within the 45 s allowed.

Those runs preceded 6d27f9a, which serves a tenant under its reservation without a grant, and the last fix of journal 270. Afterwards,
with 18 nodes on 4 cores of another machine that other programs also loaded (so not comparable with the table), with no error or timeout:

| Offered | Goodput | Broken |
|---|---|---|
| 40,000 | 33,006 | |
| 130,000 | 23,725, which is 72% of that | |
| 130,000, a node lost | 12,913, with repair at 80% of the disks' time | `reservation` |
| 130,000, all nodes paused for 5 s | 7,061 | |

So 85% at four times the load is not shown. Repair above its floor should yield when the nodes' loops are late; it does not.

## Limits
- A refusal costs a real gateway 3.5 µs and a request 28 µs (native, 12 nodes, before refusals skipped the queue). Where the
  gateway is the only bottleneck, 85% of the peak at four times the load needs a ratio under 1 : 17. The simulator gives 80%.
- Nodes handle messages in arrival order. When they are the bottleneck, gold keeps its rate but not its latency (simulator, 8% of
  a core per node: p99 129 ms, 2.6 alone).
