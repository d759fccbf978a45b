# The CPU time of an idle cluster

## Problem

An idle cluster of 1,000 nodes used 3.6 cores: 2.5 for the nodes, 0.4 for the controllers and 0.7 for etcd
([32](032-local-cluster.md)). On real processes, an idle node was scheduled 50 times a second, and `strace` showed why.

| Cause | Per second | Change |
|---|---|---|
| The batching sleep after every pass, even if nothing followed | about 25 | The loop sleeps only while its mean interval between passes is under twice the batch interval. Above that, most sleeps collect no event. |
| A timer of the quota arbiters | 10 | Gone since the claims became durable |
| Maintenance, pause detection, heartbeat and share expiry, each with its own phase | 14 | They expire on common ticks, counted from the start of the process so that nodes do not wake together. |
| Replies to heartbeats and to the map poll | 5 | None |
| Each etcd member was scheduled 2,200 times a second | | A local cluster runs it with `GOMAXPROCS=1`. |

## Result

The nodes use 1.3-1.4 cores, the controllers 0.3 and etcd 0.4: 1.97 and 2.09 in two samples of 5 s, against a goal of 2. The
changes were not measured apart.

Each tick still walks the node's 1,200 memberships twice, for the report and for the repairer, with cold caches. Counting
the incomplete ones as they change should remove most of what remains, but that is a guess from reading the code. Fewer
heartbeats would delay the detection of failures.
