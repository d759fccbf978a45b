# Reports to the sequencers follow the disks' speed

## Problem
The gateways shared a budget of 25,000 reports per second and sequencer, whatever the cluster served. That is 0.11 calls per request at the target, but 3.6 in run B of [2250](2250-where-the-time-goes-on-600-nodes.md).
They spent it whenever they took the cluster for congested, and a sequencer that was silent for 50 ms counted as that. So a slow network raised the reports to one machine to more than half of all the packets that it could carry, which kept it slow.
Without congestion, each of a thread's nine links still reported every 50 ms: 14,700 calls per second beside 3,200 requests (simulator, 600 nodes, 120 gateways).

## Change
- The budget is also at most 12 reports per I/O time, which equals the old budget on the reference disk. A gateway may always report once per half of the latency allowance, so a grant is never later than that because of this bound.
- While nothing waits and the sequencer is not congested, a link with a small budget reports every 250 ms.
- The silence timeout follows the latency allowance up to 100 ms, and adds four deviations of the round trip. A passed-over member is probed once per silence timeout.

## Gain by itself
Simulator, 12 nodes with disks of 16 ms, gateways' calls per request. The disks were 99.7% busy in both versions of the first row.

| Load | Before | After |
|---|---|---|
| Saturated, 144 disks, 48 gateways | 19.2 | 15.1 |
| Saturated, 72 disks, 24 gateways | 19.3 | 15.4 |
| 70%, 72 disks, 24 gateways | 16.1 | 15.6 |

The later program also had a change to the lookups, which gains nothing at 12 nodes. `ReportRate.*` compares the last two rows; the earlier program's figures fail it.

## Not tried
One report in flight per link would bound the rate by the round trip too. But a distant gateway then gets its grants up to a round trip later, and the budget already bounds the rate.
