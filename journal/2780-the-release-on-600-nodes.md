# The release on 600 nodes

## The questions, written before the runs
1. The fixes since [2250](2250-where-the-time-goes-on-600-nodes.md) changed the writer's choice of nodes, the queue bounds, the prices and the start of repair. Does run B still serve its load, keep its leader and read every key back?
2. Which promises hold in run B with the released code?

One machine cannot say, for the reason in that entry. The method and the cluster are the same.
