# What a large cluster does without requests

## Problem
On 600 nodes, 0.7.0 sent 3.8 million segments per second at 15,000 requests/s, and 5.1 million at 31,000. That suggested that half of all packets and of the nodes' CPU time do not depend on the load.
Nobody had counted them. A temporary patch counted the frames by type, and the timers and their cycles by the function that they resume.

## The count
Simulator, 46f6a0cc: 600 nodes, 120 gateway threads, 3,000 tenants with limits, disks of 32 ms, 3,200 requests/s.

| Call | Per second | Follows |
|---|---|---|
| `WriteClaims` | 64,000 | The requests, but less than in proportion: 20 per request here, and 4 at ten times the rate |
| `ReportFlows` | 14,700 | The same: 4.6 per request here, and 0.36 there |
| Lookups, shards, commits and notices | 43,800 | The requests |
| `GetNodeStats`, `GetGatewayStats` | 7,200 | The load generator, ten times a second |
| `Heartbeat` | 2,400 | The nodes |
| `ReadReplica` | 2,400 | The gateway threads, 20 each ([232](232-revocation-through-the-nodes.md)) |
| `WatchMap`, `WatchTenants` | 1,270 | The processes |
| `Ping` | 390 | The requests ([2342](2342-later-pings.md)) |
| `ReportUsage`, `RenewLease` | 240 | The gateway threads |
| `CompareRecords`, once at the start | 5.8 million in all | The slots |

So the guess was wrong. Periodic calls are about 14,000 per second, beside 500,000 at 31,500 requests/s. The constant term of the fit was mostly traffic that saturates with the load.
Nodes keep no leases with each other. By calculation, TCP's keep-alives are 3,000 probes per second, and the sweeps' comparisons 12,800 calls per second from the fifth minute on.

An idle real node woke 50 times a second, and used 3.7 ms of CPU time. `fill_report` had 17% of all samples. In the simulator, with 600 nodes and a repair, it had 21%, and the nodes' handling of new maps had 6%.
Each visited all 1,200 memberships of the node, which no cache holds.

## Changes
| Change | Before | After |
|---|---|---|
| A new cluster merges no group (53615083) | 5.8 million comparisons. The simulator's first 4 s had 1.5 million per second, and 600 real nodes took 46-64 s to become healthy. | None; 8 s on 60 machines |
| Reports, statistics and map changes visit only the unsettled memberships | 100 idle real nodes, three alternating runs on busy cores: 3.8, 4.1 and 3.6 ms per node and second | 3.5, 3.1 and 2.4 |
| A heartbeat reads no clock for a peer without an open call (in place of 99fab677) | `is_failing` had 0.7% of the simulator's samples | Part of the row above; too small to measure alone |
| The leader holds the polls of gateways that wait for the groups | 380 calls per thread and second, while the nodes register | At most 11 per link and second |

53615083 left the connections between the nodes to be opened at the first loss: 78,000 in 4 s, in the simulator. So real nodes now connect ahead on loopback too.

A membership that is missing from the list of unsettled ones would be reported as complete. Only `MembershipTable` can unsettle one, and each tick checks eight others with an invariant.
Reusing the last heartbeat's figures for the statistics would have been simpler, but 250 ms older, which the checkers would have inherited.

Skipping the merges redrew `DiskWeightTest.SlowNewNodesGetSlotsInProportionToTheirSpeed`. One sample between a new disk's first report and its second made it wait 10 minutes for its weight. It now takes two matching samples.

Tests: `MembershipTableTest`, `WaitingReaderTest`.

## What remains
- The load's polls are half of the periodic calls. The checkers need every 100 ms of a node that is then killed, so the polls stay.
- A loss costs 86,000 comparisons when the node is down, and as many when it is out. A node shares about 16 groups with the lost one, whose members differ, so batches would be of one.
- The check of the log's files visits another disk every 400 ms, and so starts a worker thread each time. Ending those threads took 0.7 of the 8 million cycles that an idle node's timers and handlers used per second.
