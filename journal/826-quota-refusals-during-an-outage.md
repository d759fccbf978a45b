# Tenants below their quota got 507 while nodes were down

## How it showed
The independent check of 0.5.0's commands stopped two of twelve nodes. Tenants at 88% of their quota were refused.

## Cause
Nine nodes report each record. The leader scaled every tenant's sum up by the cluster's share of missing reports. A tenant whose few
records were all on live nodes lacked no report, and was overestimated by that share.

## Fix
The quota uses the tenant's sum divided by nine, plus what the nodes that went down had last reported of it. That remainder shrinks
by whatever may have replaced it: gains of nodes that return or take over slots, and the missed part of deletions. A tenant at its
quota therefore stays there through an outage, and no tenant rises to it without writing.

The error that remains favours the tenant. What it writes during an outage counts up to two ninths less, and a leader that is elected
during one knows no remainder. While slots move, a record is reported more than nine times, and the sum is still scaled down by the mean.

## Options that lost
Counters for each group and tenant would be exact, but a node of the full cluster would have millions. Counting pieces instead of heads
averages the error out, but a replaced object would then count until it is collected.

## Test
`QuotaTest.TenantsBelowTheirQuota*` fails without the fix. `QuotaTest.TenantsAtTheirQuota*` checks the other direction.
