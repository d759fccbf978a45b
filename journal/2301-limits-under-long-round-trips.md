# Limits under long round trips

## Problem
When a network or the CPUs saturate, round trips reach 0.5-2 s. A round of claims then timed out after 400 ms, having been repeated to nine members about a dozen times.
The leases ended, the disks went on working for replies that the limit refused, and the repetitions kept the delay up. [Brokers](2300-brokers-for-limits.md) alone did not cure that:
on three cores, 128 gateways completed 34 of 1,670 requests per second.

## Changes
1. A round's repetitions double their wait, across rounds too. The first version estimated the round trip from the start of the round, so lost frames lengthened it and broke
   `ReservationTest.HoldsOnALossyNetwork`. It now measures single calls.
2. A gateway admits nothing for a group's limited tenants while no broker has a lease.
3. A broker's lease is 0.5 s plus three times its round trips to the members and to its slowest gateway, from 1.25 to 8 s.

Simulator, 32 gateways, 60 tenants, the same delay on every link. The figures are the completed part of the offered requests, within a timeout of 10 s:

| Round trip | 112 ms | 338 ms | 562 ms | 900 ms | 2,250 ms |
|---|---|---|---|---|---|
| With 1 and 2 | 99% | 77% | 12% | 0 | 0 |
| And standing claims, and probes before a failover | 99% | 87% | 8% | 0 | 0 |
| And 3 | 100% | 99% | 99% | 99% | 12% |

With 1 and 2, all calls together stayed within 4,080-4,570 per second at every delay. After each run the tenants were served again within 3 s.
`BrokerTest.ADelayAddsFewCalls`, `BrokerTest.ALargeCluster*` and `LimitCampaignTest.HoldsWithLongLeases` cover this.

A wrong guess: the third change first did nothing at 900 ms. A gateway keeps eight calls, and its backoff ended at 64 ms, so it cancelled each call before the reply, and never learned the round trip.

## Why only large clusters get long leases
Members that cannot copy the claims must wait until every lease has ended, and with their stores they have lost the knowledge of how long those were.

| Option | Verdict |
|---|---|
| Always wait 8 s | A small cluster restarts within seconds, and its limited tenants would wait three times as long as today. |
| Store the lease with the claims, and wait for the longest one found | `limit` would break if the stores that have it are lost or absent. |
| **Allow long leases only with several claim groups, and always wait there** | Chosen. The count never changes, so the rule is exact. That is about 124 nodes of 12 disks, or more. |

## What stands in the way
A smaller cluster still serves no limited tenant while round trips stay above about 0.4 s (`KnownIssueBroker.ASmallCluster*`), and no cluster does above about 2 s.
Real processes on three shared cores, 12 nodes, 128 gateways, one run each, which other load disturbed:

| | Requests/s of 1,670 | Stripe read p99 |
|---|---|---|
| No limits | 1,668 | 286 ms |
| Limits | 1,547 | 2,527 ms |
| Limits, with long leases forced on | 1,657 | 596 ms |

Half an hour earlier, before the gateways bounded their work in flight and under more foreign load, the run without limits had a p99 of 6.9 s, and the one with limits collapsed.
A flag in the map that allows long leases, set by the leader once it sees many gateways, would extend the exact rule to small clusters.
