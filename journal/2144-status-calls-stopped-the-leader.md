# Status calls stopped the leader

network-5, found by the independent check of slow hosts, and first seen on 600 nodes. With 80,000 groups, twelve loops of `tierq status` kept a killed node up for 45 s, or changed the leader 16 times.

Each call scanned all slots three times, and compared rack labels as strings. All waiting calls ran in one pass. The failure timers count at most 100 ms per tick, and a gap of 500 ms suspends them.

| Change | Gain |
|---|---|
| One pass finds the complete slots from a table of the disks' reports. Only groups that those do not protect get the comparison of labels. | A command costs the leader 15 ms of CPU time instead of 136 ms, and 17 instead of 132 with a node down. The leader's own summaries use the same code. |
| All waiting requests share one computation. | The cost no longer grows with the callers. |
| That, listings, overviews and stop checks wait in a queue with a tenth of the thread. | The bound holds at any size, and for queries that cannot share a result. |
| Requests for a confirmed status share a round of heartbeats. | Each made every node send one, up to 30,000 per second at 600 nodes. The bound is now 2,500. |

A cached status would be cheaper still, but an operator's script must see the effect of its last command, and a confirmed status must follow its heartbeats. A second thread would need a copy of the map and the reports.

On real processes, at a load average of 100, the twelve loops now get 24 answers per second instead of 7. The killed node is down after 1.2 s and out after 10.5 s, with `out_timeout = "10s"`.

**Cost.** At 80,000 groups, a status waits for up to about 150 ms after another. At 600 nodes, a confirmed status waits for up to 240 ms more. One query still occupies the thread until it ends.
The leader's own HTTP routes use the cached summaries, and do not pass through the queue.

Tests: `QueryQueueTest.*`, `LeaderLoadTest.*`.
