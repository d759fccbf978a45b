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

## Limits
- A refusal costs a real gateway 3.5 µs and a request 28 µs (native, 12 nodes, before refusals skipped the queue). Where the
  gateway is the only bottleneck, 85% of the peak at four times the load needs a ratio under 1 : 17. The simulator gives 80%.
- Nodes handle messages in arrival order. When they are the bottleneck, gold keeps its rate but not its latency (simulator, 8% of
  a core per node: p99 129 ms, 2.6 alone).
