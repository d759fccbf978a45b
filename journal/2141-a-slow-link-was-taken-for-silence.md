# A slow link was taken for silence

network-2 and network-3, found by the independent check of slow hosts. A gateway with 100 Mbit/s answered a GET of 1.5 MiB with 503 after 7 s, having received 30-40 MB.
Repair onto a node with 10 Mbit/s stayed at 0 B/s, and had received 125 MB for a backlog of 4 MB.

A node was silent after 40 ms without a *complete* frame. Six shards take 126 ms. The read abandoned them all, started the other three, failed while the data was arriving, and began again.

No single change suffices:

| Change | Why it is not enough, or was rejected |
|---|---|
| Any received byte ends the silence. | Kept. But a queue serves bursts, so one connection gets nothing for 100 ms while another's shard passes. With TLS, the first 16 KiB of a frame were invisible too. |
| Count TCP's acknowledgements as life during an upload. | Rejected. The kernel of a paused process acknowledges too. Instead the server sends a notice every 5 ms while a frame is incomplete. 0.7.0 ignores it, as a reply to no call. |
| Let the timeout follow the longest recent silence. | Rejected. A pause would teach a long timeout, and hide the next failure. |
| A ping is not overdue while parts of frames arrive, and nothing sent after it has its reply. | Kept. Any later reply proves that the own link is not to blame. A node on the same machine gives that proof wrongly, so the next row is needed too. |
| Measure how long frames take from their first to their last byte. Twice that is the least timeout, and a read on such a link waits for its abandoned replies. | Kept. A pause or a slow disk lies before the first byte, so a fast link measures nothing. |

| Real processes, load average about 100 on 32 cores | 0.7.0, from the check | Now |
|---|---|---|
| GET of 1.5 MiB at 100 Mbit/s | 503 after 7-8 s; 30-40 MB | 0.34 s with the delivery over the same link; 2.5 MB |
| Repair onto a node with 10 Mbit/s | Not ended 100 s after it began; 125 MB | Ended after about 30 s; 32 MB |

The GET still hedges three shards, within the retry budget.

My first wait for abandoned replies had no bound. In seed 32 of the congestion campaign, a read waited until its deadline for a lost frame, because other transfers kept that node's link slow.
The wait now ends if no read finishes in the time of 18 transfers.

**Cost.** A node that dies during a slow transfer is avoided after twice the transfer's time, at most 4 s. If a process does nothing but a slow transfer, it notices a dead third node only at its next reply.
A slow node keeps the repair slots that it has; moving them is not part of this fix.

Tests: `RpcLinkCapacityTest.*`, `LinkCapacityTest.GatewayOnASlowLinkTransfersEachShardOnce`, `LinkCapacityTest.RepairOntoANodeWithASlowLinkEnds`.
