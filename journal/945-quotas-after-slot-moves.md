# Quotas were wrong after slots had moved

An independent check of the operator's tools found both. An earlier holder keeps a moved slot's records for a while, and its counters by tenant include them.

| How it showed | Cause | Fix |
|---|---|---|
| After an expansion, one stopped node gave an idle tenant at 95% of its quota 507. | The leader capped the tenant's sum at an estimate for all nine members, and then added the stopped node's part again. | The cap covers only the slots of nodes that are up. |
| With etcd stopped during an expansion, a tenant stored 142 MB under a quota of 50 MB. | A node with such records refused the gateways' poll, so almost no node counted. | It scales its counts by the share of its bytes in groups where it votes, as the leader does for the cluster. |

## What remains
Both are estimates until the old records are erased. Exact sums, also for the writes of an outage (journal 826), need counters for each group and tenant.
A gateway that reaches no controller learns of no new quota, because nodes of 0.5.0 could not decode a tenant table with quotas.
Journals [1242](1242-the-nodes-had-no-quotas.md) and [1243](1243-usage-was-estimated-during-outages.md) fixed these.

## Tests
Both of `MovedQuotaTest` fail without the fixes.
