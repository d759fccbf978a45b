# Restricted keys in the fault campaign

Added keys had tests for each operation and for single faults, but no random ones. `fault_campaign --part keys` adds, revokes and rotates keys while 12 clients use them at random gateways.
Beside the usual faults, it cuts gateways off from the controllers and from most or all nodes. It judges each response by the times of the commands' acknowledgements and by the gateway's clock,
with the manual's second of lag.

Seeds 1-500 pass in the simulator, at 0.5 s each. It found no bug, so four planted ones measured what it can find:

| Planted bug | Seeds that fail |
|---|---|
| The expiry is ignored | 20 of 20 |
| The prefix is ignored | 19 of 20 |
| A gateway with an unconfirmed table answers 403 to an unknown key | 14 of 100 |
| A gateway serves from an unconfirmed table | 4 of 100 |

The last is rare because a gateway that reaches enough nodes to serve a request soon learns the change from them. The eight seeds of the test suite may miss it.

The campaign uses neither the native protocol, presigned URLs nor a recovery from the loss of etcd.
