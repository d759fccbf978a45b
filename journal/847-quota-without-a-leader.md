# No quota applied while no controller led

## Problem
Only the leader compared usage with quotas, and gateways kept its last list. Without a leader, a tenant wrote without bound, and one that was
refused stayed refused after its deletes. The limit was known, and is now a test.

## Fix
The reply to a gateway's report carries the quotas when their checksum differs. If the leader's list is 5 s overdue, the gateway asks every node
for the bytes of the tenants that write through it or are refused, and divides the sum by nine. It counts only nodes with the newest map and
without records of groups that they are joining or have left, so the result is a lower bound, apart from deletes that a member has yet to merge.

Counting the gateway's own writes lost: it sees no delete through another gateway, so it would refuse tenants below their quota.

## Limits and cost
The part of silent nodes is not counted: with two of nine, a tenant can store 9/7 of its quota. A gateway knows only the quotas of its last reply,
and none from a controller of 0.5.0. Without a leader, each gateway thread calls each node every second, or less often in a large cluster.
Journals [1242](1242-the-nodes-had-no-quotas.md) and [1243](1243-usage-was-estimated-during-outages.md) replaced the source of the quotas and the sum.

## Tests
`LeaderlessQuotaTest.AppliesWhileNoControllerLeads` failed before the fix. It now waits 3 s before the outage, for the quota to reach the gateway.
The suite also checks deletes, overwrites and lost nodes.
