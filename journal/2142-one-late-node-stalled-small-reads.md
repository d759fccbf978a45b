# One late node stalled small reads at every gateway

network-1, found by the independent check of slow hosts. One of 12 nodes had a full link of 10 Mbit/s. 9-27% of another tenant's small reads took over 1 s, up to 13.8 s. With that node killed, the p99 was 22 ms.

The node was never silent, since its replies kept arriving, seconds late. So each lookup that had asked it needed the retry budget for a sixth member. It was in 5/12 of the lookups, and the budget covers 2%.

| Option | Verdict |
|---|---|
| Widen without the budget whenever four members have answered | Every second lookup would ask nine members and wait 3 ms first. Under a shortage of CPU time, that is the amplification that the budget prevents. |
| Rank the members by their latency | It moves the reads of a healthy cluster away from the members that have a small object's copies. |
| **Remember a member that is late once the budget is empty, and ask it last for 2 s** | Chosen. While the budget lasts, nothing changes. Afterwards the member is replaced instead of added to. |

A member is late after 40 ms, and four times as long as at least two others took. At most a third of the nodes can be late. A late node whose socket is full gets no shards, which would otherwise pile up to the 128 MiB that end a connection.

My first version also repeated every overdue shard read at a late node without the budget. `SlowLink.ReadsAreNotRepeated` then measured 3.4% of extra disk time, above its 3%: six nodes with a round trip of 80 ms were late, but not stalled.
Such a read is now repeated for free only after 400 ms.

On real processes, at a load average of 100, 1 of 12,000 reads took 1.0 s, and the worst window completed 1,994 of 2,000.

The congestion campaign found the same mistake in a write's last check of its holders (seed 12). It waited 8 s for any node that still answered other calls, and the write timed out.
It now waits 1 s if twice as many others have answered promptly, and then counts the shards without that node.

**Cost.** Every 2 s, the lookups that find the budget empty wait 40 ms for the node again.

Tests: `LinkCapacityTest.NodeWithACongestedLinkDelaysNoSmallRead`, `LinkCapacityTest.NodeWithALongQueueDelaysTheCheckOfAWriteOnlyBriefly`.
