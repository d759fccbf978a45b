# Where the time goes on 600 nodes

## The questions, written before the runs
1. What does a stripe read wait for on 600 nodes: admission, the limit, the network, a thread or a disk? The earlier runs of 0.7.0 did not measure that.
2. Does run B still collapse now that slow peers are not taken for dead, and can every key be read afterwards?
3. After each large change: which promises hold at 31,500, 63,000 and 126,000 requests/s?

One machine cannot say, because it has a twentieth of a core per node. The smallest cluster that gives a node most of a core has 60 storage machines of 8 cores.
