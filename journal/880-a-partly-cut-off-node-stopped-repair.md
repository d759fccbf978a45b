# A node that was partly cut off stopped the repair of its groups

**Found by** the fault campaign's new part, `availability`, in 50 of its first 800 seeds. No request failed in any of them.

**How it showed.** A node lost its links to some other nodes, but not to the leader. It stayed up, and its groups had a reduced
redundancy, or members that were catching up, for as long as the links were down.

**Cause.** A member rebuilds its own shards, from six others. In all 50 seeds one node had lost three or more of its peers. The leader
judged a node by its heartbeats and by [its own calls](750-nodes-that-nobody-could-reach.md), and both succeeded.

**Fix.** Heartbeats already name the nodes that their sender fails to call. With at most two faulty nodes, a healthy one has at most two
failed links, so one with three is faulty. It gets no new slot, and after `out_timeout` its slots move. If more than two nodes
look like that, nothing changes: in a partition, every node does.

Processes now ping the nodes that they report. Otherwise a node without slots would never be called again, and would stay reported.

| Option | Why it lost |
|---|---|
| Mark the node down | It still serves the gateways, and that would be lost in a third fault. It would also return at the leader's next call. |
| Move only its incomplete slots, on its own report | Tried first. Of seeds 1-340, 6 still failed instead of 18: a complete member cannot merge either, so the status never settled. And a node whose port is closed notices nothing. |

**Tests.** The first two of `CutOffNodeTest` fail without the fix, and the third without the bound of two nodes.

**The campaign's part** gives two nodes a stop, a hung or slow device, or cut links in one or both directions, around an expansion or a drain.
Every plain and conditional request and every listing with a timeout of 10 s must succeed, and repair must end while the faults last.
The one exception is a device that completes each I/O after 1 to 10 s: it keeps its slots, so repair is judged after that fault.
