# A revocation succeeded before any node had it

## How it showed
The independent checks of 0.5.0's S3 interface and of its guards found two forms on real processes. With the nodes down,
`rotate-keys` succeeded; after the loss of etcd, `recover` brought the revoked key back. With the controller cut off from the
gateway and the nodes, it succeeded, and the old key still wrote 30 s later.

## Cause
The leader replied after etcd's commit. But the nodes' copies are what a recovery uses, and what a gateway without controllers reads.

## Fix
Heartbeats carry the durable version of the node's table, and a node sends one when a version becomes durable. `TenantAdministrator`
replies once 5 members of every group have stored the change (entry 625 says why not only for revocations). Otherwise the
command fails and names the number of groups that lack it. The change stays committed, because a revocation should spread as far as it can.

| Option | Why it lost |
|---|---|
| A lease for the gateways' tables | They must serve without controllers. |
| Wait for the gateways | The leader does not know which exist. |
| A majority of all nodes | A cell in the minority can serve its groups with the old key. |
| The leader asks each node | A connection from it to every node, and a call that 0.5.0's nodes do not know. |

A node of 0.5.0 reports no version, and counts from its next heartbeat on.

## Cost
A tenant change takes one more synced write and heartbeat. It fails while any group lacks a majority. Tenants cannot be added before the groups exist.

## Tests
`RollbackTest.TenantChangesFailUnlessAMajorityStoresThem`, `CellRollbackTest.TenantChangesFailWithoutTheOtherCell` and
`PolicyChangeTest.RevocationFailsWhileTheDataPathServesWithoutControllers` fail without the fix. `spec/tenant_table.pml` models the quorums.
`AcknowledgedRevocationSurvivesTheImmediateLossOfAllProcesses` was meant to fail too, but passes on the old code, so it only guards the outcome.

`GatewaysWithoutControllersRevokeKeysWithinASecond` expected success with five of eleven nodes cut off. The leader cannot tell that from a
partition in which those five serve the gateway, so the test now expects the failure, and still that the key is refused within a second.
