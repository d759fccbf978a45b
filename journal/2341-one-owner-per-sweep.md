# Every gateway thread swept every tenant

## Problem
A review of 0.7.0 found it (`idle_tenant_charge.py`). Each gateway thread swept the parts of all tenants after its start and daily, and those of each writing tenant every half hour. It also listed their configurations.
With 8 threads, an idle tenant with 500 multipart objects was charged 7,876 units in one round. By calculation, a round of 1,200 threads and 3,000 tenants is 14.4 million pages, each of which asks all 600 nodes.

## Options
A sweep deletes only what the same thread has seen in an earlier one, and measures the age of uploads in memory. So the owner must stay the same. Only the last option was built.

| Option | Assessment |
|---|---|
| One thread per process | It leaves 150 sweeps. |
| A key per tenant, claimed by a conditional write | A new kind of stored key, in the tenant's space and at its expense. Every thread still reads 3,000 keys per round. |
| A hash of the tenant over the live threads | The threads do not know each other, and one that has left garbage cannot tell the owner. |
| A table in the leader's memory | 47 calls per thread and round. It needs no storage, because concurrent sweeps are safe. |

A new leader has an empty table, so the claims say for how long their thread has had the job, and the longest wins. Otherwise a daily failover would keep the 24 hours of a completion marker from ever passing.
An owner that reaches the leader but not the nodes says that it has failed, and the next claim takes over.

## The price
One sweep still cost 2 units per object. The first attempt skipped an upload whose manifest has as many parts as the upload has keys. That never matched: a completed upload keeps a pointer beside each part, until a sweep deletes it.
The sweep now counts the attempts apart from the pointers, which spares the manifest, and reads the upload's key free of charge. The pages keep their price, so a tenant's limit still bounds the work of its sweeps.

On real processes with 8 threads, the idle tenant is now charged 4 units in the first round, as is one with plain objects. The second round, which deletes the pointers at their price, was not measured.

Tests: `JobTableTest`, `SweepOwnerTest`, `LeaderJobTest`.

## Costs
- No sweep starts without a leader, or while the leader runs 0.7.0.
- One thread watches a tenant's lifecycle rules, instead of all. If its gateway is lost, another begins within two hours.
- Each new leader causes one sweep of every tenant.
- Parts that only a sweep finds wait about two hours if the lost gateway owned that sweep, instead of 75 minutes.
