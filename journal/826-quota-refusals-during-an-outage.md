# Tenants below their quota got 507 while nodes were down

## How it showed
The independent check of 0.5.0's commands stopped two of twelve nodes. Tenants at 88% of their quota were refused.

## Cause
Nine nodes report each record. The leader scaled every tenant's sum up by the cluster's share of missing reports. A tenant whose few
records were all on live nodes lacked no report, and was overestimated by that share.

## Fix
The quota uses the tenant's sum divided by nine, plus what the nodes that went down had last reported of it. That remainder shrinks
by the gains of nodes that return or take over slots, and follows writes and deletions by the share of the absent members. A tenant at its
quota therefore stays there through an outage, and no tenant rises to it without writing.

My first version left the writes of an outage out of the remainder, so that no error could refuse a tenant. Its independent check then
stored 111% of a quota with one of nine nodes down, where the old code had stopped at 101%.

What is written or deleted during an outage is now right on average, but one object can count up to two ninths too much or too little
([fixed later](1243-usage-was-estimated-during-outages.md); this estimate is now the fallback). A leader that is elected during an outage knows no remainder. While slots move, a record is reported more than nine times, and the sum is still scaled down by the mean.

## Options that lost
Counters for each group and tenant would be exact, but a node of the full cluster would have millions. Counting pieces instead of heads
averages the error out, but a replaced object would then count until it is collected.

## Test
`QuotaTest.TenantsBelowTheirQuota*` fails without the fix. `QuotaTest.TenantsAtTheirQuota*` checks the other direction,
and `.WritesDuringAnOutage*` fails with my first version.
