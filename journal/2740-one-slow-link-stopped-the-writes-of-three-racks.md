# One slow link stopped the writes of three racks

**Found by** the independent check of the fixes for lost data, as a regression of 29db0ab9. That commit made a write wait for a live node whose shard a rack needs.

**How it showed.** Nine nodes were in three racks, and one had a link of 10 Mbit/s. With 200 writers of 1 MB, the median PUT took 25-28 s, and 2-30% got 503. The status said `healthy`.

**Cause.** Three racks need all nine shards, and the wait for the ninth had no bound. No write had a deficit, so nothing told the controllers.

Such a cluster cannot have both the rate and the protection. What must hold is that the status names a rack before a write is acknowledged that its loss would destroy.

| Option | Result |
|---|---|
| Only name the node | Not built. Writes would still fail until an operator stops it. |
| Bound the wait, and let the voters report the deficit | Not built. The status would follow the first acknowledgement, and without a leader never. |
| Mark the node down | Not built. Its groups would lose a vote that works, and a gateway's own trouble could take nodes out. |
| Each stripe waits 2 s, and then reports the node to the leader | PUTs of 1 MB took 2.1 s and none failed. But of 17 PUTs of 20 MB, 9 failed after 59 s: the check before the acknowledgement restored every stripe, each with another wait. |
| That check also skips a reported node | None failed, but they took 36 s. |
| **A report also spares other stripes the wait for 8 s, and the check awaits such a node for 1 s instead of 8 s** | Chosen. With only the first half, they took 13 s, and some failed in the simulator. |

Only a stripe that has waited the full 2 s renews a report. Otherwise repair, which saturates the link afterwards, would keep the node late and new writes unprotected for ever.
A node that answers a probe within 500 ms is not reported, so a long disk queue under overload costs no protection. The leader names all domains, because the node may be the only substitute of any group.

**Results**, on real processes with modeled disks, one run each:

| Load beside the link of 10 Mbit/s | Median PUT | Longest | Failed |
|---|---|---|---|
| 200 writers of 1 MB | 0.21 s | 3.7 s | 0 of 3,234 |
| 16 writers of 20 MB | 2.5 s (0.7.0: 3.3 s) | 5.4 s (8.3 s) | 0 of 103 |

The load that found the loss behind 29db0ab9, eight writers at 20 Mbit/s, causes no report, and its objects survive a rack. 270 seeds of the parts `racks`, `zones`, `protection` and `congestion` pass.

**A regression of this fix**, found by its independent check: a gateway whose own link was saturated reported whichever healthy node's connection fell behind, and wrote without its shards. A report now also needs
six of eight other nodes to answer a probe within 125 ms. That check's load then caused no report, and the 200 writers above had a median of 0.4 s and no failure. So a gateway that is over 125 ms from most nodes reports none.
The test is `AGatewayToWhichAllNodesAnswerLateReportsNone`.

**Cost.** Writes that omit the node survive two more nodes but not a rack, until repair has stored their shards. A healthy cluster gets no further message. Without a leader, or with one of 0.7.0, writes wait as before.

**Limits.** A report is in the leader's memory. A gateway drops it when it finds another leader, and until then only the voters tell that one, a heartbeat after each commit. The same holds for a write that commits over 7 s after it stored its shards.

**Tests.** `SlowRackTest.WritesThatSaturate*` was the expected failure. It also checks the status before any commit. `ObjectsOfSeveralStripesSucceed` failed without the change of the last check.
`NoWriteOmitsItsNinthShardWithoutALeader` and `AWriteWaitsForTheNinthShardOfASlowDisk` cover what must not change.
