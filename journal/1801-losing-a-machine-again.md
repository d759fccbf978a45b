# Losing a machine at peak, on separate machines

## The questions, written before the runs
One machine of 32 cores carries about 120,000 requests/s, and its processes share one kernel, one clock and one page cache. So it cannot answer these:

1. Does the rate per machine hold, with every promise, while a whole machine is lost, as the cluster grows? [480](480-promises-on-separate-machines.md) reached 154,000 requests/s only without a fault.
2. Do the new logs, leases and confirmations keep every answer right when a machine falls silent, and when machines lose their unsynced writes? A killed process keeps its page cache.

The smallest cluster for both has 16 machines: three with etcd, a controller and load generators, and 13 with a node and a gateway, so that 11 remain with two down.
The next size follows only if the last one kept its promises. The work on the cost of a request has not been done, so 2 million requests/s would need about 650 such machines. That is not attempted.
