# A gateway that restarted without controllers served nothing

## How it showed
The scenario `control-outage.toml` showed it (journal 132), and two independent checks of 0.5.0 repeated it on real processes: with all
controllers stopped, a restarted gateway answered 503 until one returned.

## Cause
A gateway took its first map and tenant table only from a controller, and knew no other address.

## Fix
It keeps the nodes' addresses in a file. If it has no state after a second, it downloads the newest copies that the nodes have, and applies them once a
majority of every group serves and has nothing newer. An acknowledged revocation is on such a majority, so the table has it. A node that
is not registered does not count, because its volume may be a snapshot. The nodes have no quotas, so the file holds those too.

| Option that lost | Why |
|---|---|
| Cache the table | It puts keys on the gateway's disk, and revives those that were revoked while it was stopped. |
| List the nodes in the config | The default would stay broken. |
| Nodes call the gateways | A gateway's native port is random by default. |
| A majority of one group | The members of an outdated map need not meet the majority that stored a change. |

## Cost
One small file, written when an address or a quota changes. A gateway that has never run still needs a controller. Until one leads, a restarted gateway applies the
quotas that it last saw, like one that is cut off. Nodes of 0.5.0 do not count.

## Tests
`LeaderlessStartTest.Gateway*` and `LeaderlessQuotaTest.AppliesAtAGatewayThatRestarts` fail without the fix. `GatewayWaitsForAMajority*` also fails without
the quorum, and `NodesOnOutdatedVolumesSupplyNoKeys` if unregistered nodes count.
