# Limits of a benchmark

**Memory.** The simulator took 0.7 GB for 128 nodes of 16 disks, 2.2 GB for 512 of 4 and 7.3 GB for 512 of 16: about 1.7 kB
per node and disk of the cluster. The estimate uses a little less. Its terms for requests and processes are not measured.

**67 TB per node.** 250,000 cold objects had shards of 18 GB, and none finished in a run. The run now stores ordinary
stripes, only in the groups of the killed nodes. Simulator, 600 nodes, 8 ms disks at 60%: 50.4 GB/s, 2.6 hours, floor held.
The projection also scales up the tenants' own objects, so it errs high where they are a large part of the sample.

**After a pause**, a generator sent all overdue arrivals in one pass without I/O, and large uploads could overflow the
connection's backlog. Both are now bounded. The reported stall of 10 s was not reproduced: before the change, 15,000
requests/s and a pause of 5 s gave at most 1.6 s of lag after the backlog. The change's effect is not measured.
