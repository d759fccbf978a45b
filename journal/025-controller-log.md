# Controller state: one log behind one guard key

## Problem

A paused leader that wakes must change nothing, a timed-out transaction may still apply later, and failover has to fit
beside an `out_timeout` of 2 s. etcd takes 1.5 MiB and 128 operations per request, while creating the groups of 1,000
nodes is one change of about 9 MB.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| An etcd lease, with transactions guarded by the lease's key | The guard stays true for a whole term. A transaction that timed out could apply after a later one of the same leader. Lease lengths are also whole seconds. |
| One key per node, group and tenant | A lost node changes 1,200 groups in one epoch, and 128 operations cannot hold that. |
| Only the leader holds the state | A successor would load megabytes through JSON before it could act, and nobody could serve a new gateway while etcd is down. |
| **A chunked log; every transaction compares and rewrites `head`** | |

With the chain through `head`, a repetition is harmless, and the outcome of a lost reply can be read from `head`. One
coroutine follows or leads, with one transaction in flight, so there is no queue of speculative state: the leader edits a
private copy of the map and discards it if the commit fails.

Since safety does not depend on time, the takeover timeout is only 600 ms. Three additions keep that from causing churn.
A follower first probes the leader, so a slow etcd deposes nobody (tested at 250 ms per operation). The timeout doubles
after terms without progress, because creating 133,334 groups blocks the event loop for 300 ms and more on a loaded
machine, and every successor would do the same. And a leader that reaches etcd but nobody else stops renewing: otherwise it
would keep the role and mark every node down.

## Results

- Real processes, 1,000 nodes, leader killed, etcd untouched: the successor answers after 481, 585 and 529 ms, and marks
  no node down.
- The whole product on real processes, 14 empty nodes, five etcd members, `out_timeout = "2s"`, one run each: with the
  leader, the leading etcd member and a node killed at once, the successor answers after 0.57 s and the node is out after
  1.92 s. With the same three paused instead, after 0.74 s and 1.82 s.
- Simulator: 1,000 seeds of `RandomFaultTest` (kills, pauses, one-way partitions, 2% frame loss, 3% loss to the store,
  emptied disks) gave one map per epoch on all processes, lost no acknowledged tenant, and converged.
