# After a recovery, one tenant read another's objects

## How it showed
Entry 201 left diverged maps as a limit. The independent check of 0.5.0's operator tools showed worse on real processes. Two cells of 11
nodes served in turn, before and after a restoration of etcd. Both histories assigned one id, `recover` kept one table, and its
tenant read all 7 objects of the other's.

## Cause
Any five nodes confirmed a leader's state, and they need not include one that saw the lost versions. The recovery then took the copy with
the most nodes, and checked no quorum for the table.

## Fix
A majority of every group must confirm the state, so one of its nodes has stored each acknowledged change
(entry 560). Heartbeats show the node's current version and highest tenant id, not those of its start.

The recovery prefers a copy that a majority of every group supports. Without one it waits for all members, and merges (`state_merge.cpp`):

- A group has acted under at most one map, so each keeps the one that more of its members stored. Maps still diverge, because repair
  must go on while some group lacks a majority.
- Tables that 0.5.0 let diverge have no known ancestor. An id with two names, or that one table removed, goes to `recovered-N`. A tenant with
  two key pairs gets a third, since either may be the revoked one.

Refusing diverged copies would leave the cluster stopped for good. A majority of all nodes would miss a cell that serves a change whose command failed.

## Cost
After a change of leader, tenant changes and backups wait for a majority of every group. A group that has lost it blocks them until its lost nodes
are drained or replaced.

## Tests
`CellRollbackTest` (22 nodes): `CellThatMissedATenantCannotAssignItsIdAgain`, `EachGroupKeepsTheMapUnderWhichItServed` and
`DivergedTablesGiveNoTenantTheObjectsOrRevokedKeysOfTheOther` fail without the fix. My first version of the last built a descendant
by mistake, not a diverged table.
