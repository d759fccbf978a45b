# Usage was wrong by up to two ninths while nodes were down

**Found by** the work on [journal 826](826-quota-refusals-during-an-outage.md), which left it open.

**How it showed.** With two nodes down, tenants got 507 early or passed their quota. So they did with two nodes that only the gateway could not reach.

**Cause.** A node had one counter for each tenant. The sum over nodes, divided by nine, is right only if all nine members of every group have reported the same records.

**Fix.** Nodes also count bytes by tenure and tenant. A measurement asks them for each group's total, takes the median of the first five answers, and reads
the tenants' counters at that member. At most two members miss a write, so the median has it. A checksum separates equal totals with different owners.
The leader and leaderless gateways share this code. The leader keeps the estimate for when a group has no answer, as with nodes of 0.5.0.

| Option that lost | Why |
|---|---|
| Divide by the members that are up | A member that is up but lacks writes still lowers the result. |
| Weight the periodic reports | Reports from before and after a node's return would be summed, which refuses tenants early. |

**Cost,** by reading, not measured. Each batch that changes a tenant's bytes writes one more small value. A node holds 20 to 40 bytes of memory for each
pair of group and tenant with data: 1,000 groups and 10,000 tenants with objects in all of them would take up to 400 MB. A measurement transfers 21 bytes for each slot.
A store without the new counters reads its records once at its start, as one of 0.5.0 does anyway.

**Tests.** `QuotaTest.ALargeObject*`, `.LeaderThatIsElected*` and `*QuotaTest.CountsExactly*` failed without the fix. `QuotaTest.StoresWithoutCounters*` checks the upgrade.
