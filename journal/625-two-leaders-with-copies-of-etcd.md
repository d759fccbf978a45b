# Two leaders with copies of one etcd both changed tenants

## How it showed
The second independent check of 0.5.0's operator's tools moved the followers to an etcd restored from a snapshot, and paused the leader for 3 s. Both
leaders then acknowledged changes: 9-10 of 12 revoked keys worked, and 4-5 of 12 tenants read another's object.

## Cause
A leader stayed confirmed for its whole term, and acknowledged a change that no node had.

## Fix
Every change of tenants needs a majority of every group. A node stores one history, so of two conflicting changes at most one succeeds.

My first fix (entry 560) asked that only of revocations, and one group's majority for `tenant add`, so that one cell could add tenants alone. The check's script
passed with it. But two leaders that were each confirmed once can then each hold one group's majority, and assign one id twice; the model shows it.
Confirmations that expire would rest on clocks, and ones that a node revokes need a second round.

## Cost
`tenant add`, `set` and `apply` fail while any group lacks a majority. A change whose command failed stays in its leader's log, so its keys must not be handed out.
Settings and node changes still need no node, so the leader that loses its nodes can acknowledge one that is then lost.

## Tests
`CellRollbackTest.TenantChangesFailWithoutTheOtherCell` fails with the first fix. `spec/tenant_table.pml` now has two leaders, and catches it as `ACKNOWLEDGE_AT_ONE_GROUP`.
