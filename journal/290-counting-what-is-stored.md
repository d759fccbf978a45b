# Counting what is stored

## Problem

`tierq status` said "36 MB left" of a drain with 655 MB to go. It summed the nodes' lists of missing shards, and those
cover only the slots that are moving now (8 per disk), and only 4,096 keys of each. Nothing knew how large a slot is, so
nothing could price the moves that had not started. Operators also had no figure for a tenant's bytes, and so no quota.

## Options

None of the rejected ones was built; the figures are arithmetic for the target of 1,200 groups per node and 3,000 tenants.

| Option | Cost | Why not |
|---|---|---|
| Count during the sweep | Nothing new | Up to ten minutes old, and it ties the figure to a scan of every record, which has to go |
| Count in memory, scan at each start | Nothing per write | A start reads 300 million records |
| Gateways report the change that each write makes | Nothing at the nodes | A gateway that dies between commit and report leaves an error for ever |
| A durable counter per group and tenant | Exact at all times | 3.6 million counters per node: state that grows with tenants × disks |
| A durable counter per tenant alone | One more put per commit | A node that has left a group keeps its records for a minute, so doubling a cluster would overstate by up to half |
| **One per tenant and one per tenure** | Two more puts per commit | Chosen |

The tenure counters give an exact total, because a node reports only the groups in which it votes. The tenant counters
give each tenant's part of that total. Both change in the batch that changes the record, so a crash cannot separate them.
While nodes are down, the sums are scaled by the fraction of slots that reported.

## Planned moves

My first formula rounded each disk's excess over its target. That leaves a backlog for ever: 1,200 slots on 13 disks end as
92 or 93 each, and 0.7 rounds to 1. The estimate now floors both the surpluses and the deficits and takes the larger sum.
In the simulator it is within 15% of the true bytes at the start of a drain of one node in 11 (the test's bound), and within
3% of the cluster's bytes for a doubling (`StatusTest`).

## The quota

The leader compares the sums with the quotas and names the tenants at their quota in its reply to each gateway's usage
report. A hard quota would need a counter that every write consults, which is a central step per request. So the quota is
late by three report intervals, and it stays as it was while no controller leads.

## Other untrue statements

| Status said | Cause | Now |
|---|---|---|
| `healthy` with every gateway dead | Gateways were not part of the status | A gateway reports to a new leader at once, and none is critical |
| Zeros after an election | An empty table looked like an idle cluster | Rates are refused for 2 s; the status has null for what is not known |
| A "measured" capacity without simulated disks | Speed 1 is the default | It is called assumed. Timing real reads would measure the page cache. |
| Nothing about a changed `groups_per_disk` | The creation values were not stored | They are, and a difference is a warning |
