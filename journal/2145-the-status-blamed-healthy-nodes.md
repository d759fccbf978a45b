# The status blamed the healthy nodes

network-6, found by the independent check of slow hosts. Only node 0 was congested, and 35 of 42 statuses said that nodes 1 to 13 could not be reached.

The leader kept the nodes that any process reported, but not who had reported them. A process with a bad link reports all its peers.

The leader now keeps the reporters, and names few processes that explain all reports: repeatedly the one with the most failures. A reporter is named only for more than two nodes, and a gateway by its host.
A node that the leader's own call does not reach is always named. Requiring two reporters per node was the alternative, but would hide a firewall between one gateway and one node.

On real processes, none of 30 statuses named the healthy nodes.

Test: `UnreachableNodeTest.StatusNamesANodeThatFailsToCallAllOthersInTheirPlace`.
