# A state without groups was taken for the cluster

## How it showed
The independent check of 0.5.0's operator tools found four forms on real processes.

| Situation | Outcome |
|---|---|
| etcd emptied, nodes not started yet | `backup` replaced the good file by 186 bytes. |
| One controller with another `key_prefix` | 10 runs of `tenant add` succeeded, and 2-3 tenants existed. Gateways stayed at 503. |
| A gateway started during an empty etcd, which was then restored | It stayed at 503 after the recovery. |
| A gateway of a discarded cluster | The new cluster demanded a recovery that nothing could finish. |

## Cause
Controllers invent a cluster in an empty store, and everything trusted it at once, although only nodes with data can say which cluster is real.

## Fix
Without groups, the leader gives no backup, accepts no tenant, and sends a new gateway no first update, so the gateway keeps searching. A process without
a cluster that finds such a leader asks all controllers once more, without a long poll, for a leader with groups. Waiting for the
followers' long polls would add a second to every search in a new cluster. Only a node's heartbeat is evidence of another cluster.

## Cost
`tenant add` waits for the groups, up to its timeout. In a new cluster, a paused controller delays a search by 250 ms.

## Tests
`RollbackTest.EmptiedStateGivesNoBackupAndAcceptsNoTenant`, `GatewayThatStartedWithAnEmptiedStateServesAfterTheRecovery`,
`GatewayOfAnEarlierClusterDoesNotStopANewOne` and `TenantTest.ControllerWithAnotherKeyPrefixCapturesNoNewProcess` fail without the fix.
