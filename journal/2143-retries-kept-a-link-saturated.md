# Retries kept a link saturated

network-4, found by the independent check of slow hosts, and first seen on 600 nodes. A machine with ten nodes and two gateways used 470 of its 1,500 packets/s. After a disconnection of 5 s, it stayed saturated and without goodput until the cap was removed.

## Reconnections
Every connection was replaced after 1.5 s without a reply, even in its handshake, which a queue of 2.7 s never let finish.

| Option | Verdict |
|---|---|
| Double each peer's timeout | One dead peer, or a short partition, would return seconds later than today. |
| Bound the concurrent handshakes | Dead peers hold the positions, and a paused peer has no connection when it resumes. |
| Back off after a refusal too | A refusal loads no queue, and a gateway must find a restarted member within 250 ms. |
| **Put the replacements under a budget, and keep the old attempt meanwhile** | Chosen. Two silent peers keep the old schedule. Others wait for 3, 6 and 12 s with jitter, while TCP retransmits by itself. A replacement that connects at once shows that a partition has healed, and releases the rest. |

A replaced connection is now reset, and no ping follows one that TCP still has. The timeout also follows late answers, so a round trip of 1.8 s works, which was a known issue.

## The wrong guess
I expected that to be the whole bug. New connections fell from 30-230 to 1-10 per second, and **the link stayed saturated for the 90 s of the case**. A count of the packets by message type showed two more loops:

| Loop | Share of the outgoing packets | Fix |
|---|---|---|
| Merges and searches for shards timed out after 1 s and 0.5 s, and were repeated. A bounded number of workers thus sent without a bound. | A third, and the acknowledgements of their replies were half | `Peer::extend_timeout` allows twice the least recent delay. The reply to a call that has timed out is now a sample too, since on such a link there are no others. |
| A node whose heartbeats were answered after more than 0.5 s stopped sending them. It went down, and its return started all merges again. | | It stops only if nothing arrives from the controller. |

The machine now serves again 25-30 s after the disconnection, on real processes at a load average of 100. That is not the 2 s of a free link: its nodes and their peers must compare about 9,000 pairs of members, and tenants' requests wait in the same queue.

## Repair slots
`CutOffDetector` gave up beyond two nodes, so such a machine got the slots of lost nodes. If at most a third of the nodes explain all failed calls, they now get only slots that no other node can take.
My first version excluded them altogether, and stopped repair in a cluster of 11 nodes.

**Cost.** If more than two peers of a thread are silent, and only some of them return without a change of the map, those wait for TCP's next retransmission, or up to 18 s.

Tests: `RpcLinkCapacityTest.ReconnectionsDoNotKeepALinkSaturated`, `RpcLinkCapacityTest.ManySilentPeers*`, `LinkCapacityTest.MergesEndAtARoundTripAboveTheirTimeout`,
`UnreachableNodeTest.NodeWhoseHeartbeatsAreAnsweredLateStaysUp`, `CutOffNodeTest.NodesOfAMachineThatIsCutOffGetNoSlotsOfALostNode`.
