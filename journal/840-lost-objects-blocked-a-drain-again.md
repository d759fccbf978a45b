# Lost objects blocked a drain again

## Problem
The independent check of the operator's tools declared 4 of 12 disks lost, and later drained an intact node. It kept 4 or 5 slots with no
bytes until the lost objects were deleted.

## Cause
A source is kept while another slot of the group depends on the new holder. The new holders were the emptied nodes, each an earlier holder
of a slot that never becomes complete, and `ReportTable::may_depend_on` counted every earlier holder of such a slot. The earlier test had
nine nodes, so no slot had left an emptied node.

## Fix
A slot that lacks only lost shards does not depend on an earlier holder that is up: its member has found that no disk that is up has one of
them. An earlier holder that is down still counts. Ignoring all dependencies of such a slot lost, because it would ignore that one too.

## Test
`LostObjectTest.DrainEndsIfTheNewHoldersAreEarlierHoldersOfLostShards` fails without the fix.
