# Write notices had nothing to batch

All figures are from the simulator.

## Problem

After an overwrite, the gateway told each holder of the old shards in a notice, and after a delete all nine members. A thread batches them for 250-500 ms per node.
With 100 nodes and 60 gateways a batch had one entry, so notices were 0.48 calls per request, against 0.01 with 18 nodes and 4 gateways.

## Options

| Option | Verdict |
|---|---|
| Batch for longer | At the target a thread writes to a node about twice per second, so it would take many seconds, and a gateway's crash would lose more. Not built. |
| Attach a node's pending entries to any later call | Every request type would need the field. Not built. |
| A member releases whatever its record replaces | It does not know of a repaired or substituted shard, nor whether a quorum has the new record. Not built. |
| **Name the replaced shards in the confirmation** | That round already goes to all nine members, and only once seven have the record. Notices fall to 0.00 calls per request. |

A node releases its shards when the request arrives, so a member that cannot vote does too. A confirmed tombstone leaves the listing index in the same batch.
Substitutes still get notices, as do the members of a proposal's group, and all nodes until the upgrade from 0.7.0 is finalized.

## A leak that the change exposed

`CollectionTest.NodesThatNeverStayUpForTheDelayCollectToo` then failed for 8 of 20 seeds, and before for none. I took it for a lost release of the new kind. The leftovers were shards of tail stripes, whose tombstones were committed but whose releases never arrived.
That fits a collecting node that restarts with its notices still batched. The old code did the same for 3-5 of 10 seeds if the test paused 0.4-2 s before its restarts. Such shards stayed until the next sweep, up to 10 minutes.

The tombstone of a tail stripe now names the shards too. They are garbage before it is committed, because its head is. With pauses of 0, 0.7 and 2 s, seeds 1-20 all pass.

Tests: `CallCountTest.*`, `CollectionTest.ACollectorsRestartLeavesNoShardsOfTailStripes`.
