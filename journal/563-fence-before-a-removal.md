# `tenant remove` deleted an object that it had not been allowed to

## How it showed
Entry 222 admits it. The independent check of 0.5.0's operator tools raced a PUT with `tenant remove` on real processes: both succeeded in 15 of 60 attempts.

## Cause
The check for objects ran while writes could still commit, and a write in flight could commit after the removal too.

## Fix
After a first check, the leader fences the tenant in the table, and nodes refuse its records. Once 7 members of every group have stored
the fence, any write that can still collect 7 votes has 5 from before it, which a listing of 5 cannot miss. A second check then decides. Nodes also
refuse first commits for a removed id. The leader lifts every fence that no running request needs, so a crash leaves none behind.

A fence is an id in both lists of a `TenantDelta`. No earlier version wrote that, and they read it as a tenant that stays, so no format changes.

| Option | Why it lost |
|---|---|
| Revoke the keys, wait, and check | An upload may run for an hour, and a paused gateway for longer. |
| Remove the tenant, and put it back if it has objects | A loss of etcd in between leaves objects without an owner. |

## Cost
One more log entry and listing per removal, and two hash or tree lookups per commit. Without `--delete-objects`, a removal needs 7 members
of every group. Nodes of 0.5.0 do not fence, so the race remains until they are upgraded.

## Tests
`TenantRemovalTest.EitherTheRemovalOrAConcurrentWriteFails` sweeps the delay of the commit, and fails without the fix.
`InterruptedRemovalLeavesTheTenantWritableWithItsQuota` covers the lifting. `CollectsAWriteThatCommitsAfterTheFirstPass` required the late commit
to take effect, which was the bug. It now requires its refusal, and delivers the late record as a write-back.
