# Nodes that nobody could reach counted as up

The independent checks of 0.5.0's background work and operator's tools added nodes with a closed port or a wrong `advertise`. They got their share of the slots, up to all PUTs failed, and the status was `healthy`.
Liveness was a node's outgoing heartbeat alone, and a new member copies by outgoing calls too.

| Node | The leader calls it | After three failures |
|---|---|---|
| New, at a new address, or out | Before its heartbeat counts | It stays unregistered or out. |
| Any other | Once nodes or gateways have reported failed calls to it for 1.5 s | Its heartbeats are ignored, so it goes down and then out. |

The status and the node's log name the address, and the verdict passes to the next leader. For a member, a failure counts only if another node answers, so a leader that can connect to nobody blames nobody.

Registering first and probing afterwards lost: with little data, the moves end within the first second. Calling every node all the time lost, because then one link of the leader decides alone.

Cost: such a registration takes one heartbeat longer, and the controllers must reach the nodes' ports, as a recovery already required. The first nodes of a cluster get their slots before they are called.
A gateway's reports count only while they are at most 3 s apart; otherwise the nodes notice at their next merge.

Tests: two of `UnreachableNodeTest`, and `test_writes_continue_after_an_expansion_by_unreachable_nodes`, fail without the fix. The third guards against blaming a node for one link.
