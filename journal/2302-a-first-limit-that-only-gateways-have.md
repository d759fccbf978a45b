# A first limit that only the gateways have

## Problem
An independent check of the [brokers](2300-brokers-for-limits.md) found an outage on real processes, in 2 of 2 runs with 12 gateway threads, and not with nine.
The nodes were cut from the controller, a tenant got its first limit, and the controller was killed. The tenant then got nothing for 21.9 s, until the controller was back.

## Causes
1. A broker granted nothing if its tenant table had no limit for the tenant and was older than the gateway's. It took only *lower* limits from a gateway.
   No member had a newer table, so no successor could serve either. The same held for a tenant that the broker's table lacked altogether.
2. A broker that acquired its lease waited 2 s for a table that only gateways had, by a rule meant for gateways. With the first cause fixed, an idle broker still served nothing for 4 s in the simulator.

## Options
| Option | Verdict |
|---|---|
| Grant without counting until the table arrives | The limit would not count those replies, and a broker cannot know that the change is unacknowledged. Not built. |
| The gateway falls back to its own claim | It brings back the protocol that brokers replace, for all gateways at once. Not built. |
| **A first limit counts as a lower one** | Chosen. The request already has the limit and the burst, so no message changes, and every token is charged to a claim. |

A broker now drops a tenant's account only if the table shows the tenant as removed. Dropping every tenant that the table lacks loses the account and the queue at an intermediate version:
with that rule, the test's tenant got nothing from then on.

A broker no longer waits for a table that only gateways have. No change in it is acknowledged, and a broker that held its lease never waited. It still waits for a table that a member has.
Gateways that hold their own claims are unchanged.

## Tests
`FirstLimitBrokerTest` and `BrokerClientTest.ABrokerWithoutALease*` fail without the fix, and check both the service and the window's bound. The original case has no gap on real processes.

## What remains
A broker takes no *higher* limit from a gateway, and no reservation. Until its table has the change, it enforces the lowest limit that it has seen, and sizes its headroom by the old reservation.
The fault campaigns were not rerun for this change.
