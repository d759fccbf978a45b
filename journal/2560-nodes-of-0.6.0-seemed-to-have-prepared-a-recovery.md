# Nodes of 0.6.0 seemed to have prepared a recovery (operations-2)

**Found by** the independent check of the operator's tools. In a cluster that 0.6.0 had once recovered, every request got 503 as soon as an upgraded controller led, and `recover` found no node that it could use.

## Cause
`NodeReport::prepared_version` took the position of 0.6.0's `reserved_epoch`, but not its meaning. The new field is the first version of both feeds, and comes with an id. The old one is a map epoch without an id.
The leader applied it to the tenant table, whose version was lower, and concluded that the node waited for incarnation 0.

## Options
- Apply the value only to the map, as the check suggested. That still compares an id that the node never sent. It would also keep a second mistake: a state that had *lost* the recovery has incarnation 0, and so passed.
- Apply the rule of 0.6.0 to a report without an id (chosen): a reserved epoch above the state's is evidence of a rollback, and any other says nothing.

## Tests
`EarlierRecoveryTest.AnEpochThatANodeOfRelease6HasReserved*`, one for each direction, and `test_a_recovered_cluster_serves_during_its_upgrade` with the real 0.6.0.
The first version of the test looked only at the status, and passed without the fix: a leader whose groups already serve refuses the one node instead of stopping.
