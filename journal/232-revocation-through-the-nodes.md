# Revocation through the nodes

## Problem
A gateway that was cut off from the controllers kept a revoked key for 44 s, and served 3.2 times a lowered limit. It
cannot just stop when they are silent: traffic must go on when they are all down, and it cannot tell the two cases apart.
The nodes can, and each keeps a copy of the tenant table for recovery.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| The table's version in every reply of a node | Free under load, but the first request after an idle time is served with the old key, and it touches the data path. |
| Ask the nodes once the controller is silent | A long poll shows silence after 1.5 s, and the bound is 1 s. |
| Nodes forward the poll to a controller | Fails if the controllers die after the change. |
| Long polls at nine fixed nodes | No delay, but state at the nodes, and nine copies of every change. |
| A poll of one node every 50 ms | Chosen: 20 small calls a second per gateway at any cluster size, and no new message. |

Polling all nodes in turn would make an idle gateway hold a connection to each. So it polls the members of one group, which
are spread over the racks, and draws another group after a round with a failure, or while it has no controller.

The first table still comes from a controller: a node's copy may be of any age.

## Evidence
In the simulator, with 11 nodes and 3 gateways, three tests of `PolicyChangeTest` fail without the poller: a lower limit, a
rotation with five nodes on the gateways' side of the partition, and a rotation that the gateways miss before all
controllers die.

## What remains
If no node that a gateway reaches has heard of the change, it serves the old table. That cannot be told from the loss of
all controllers.
