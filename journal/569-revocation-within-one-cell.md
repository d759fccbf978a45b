# A gateway that reached only one cell learned of a revocation late

## How it showed
By reading the poller while fixing entry 560, and then in the simulator: a gateway without controllers, which reached one of two cells,
missed the bound of one second.

## Cause
Without a controller, the poller drew a new group for every round of 450 ms, and so often one that it could not reach.

## Fix
A majority of every group now stores an acknowledged revocation, so the poller keeps a group while a majority of it answers. During a partition it
also samples a random group at each poll. That finds a reachable group, and the unacknowledged changes that only some groups have.

## Cost
40 calls a second per gateway during a partition, not 20. Directly after a partition begins, the search for a reachable group can still
take longer than a second if few groups are reachable.

## Test
`CellRollbackTest.GatewayThatReachesOnlyOneCellLearnsOfEachRevocationWithinASecond` fails without the fix.
