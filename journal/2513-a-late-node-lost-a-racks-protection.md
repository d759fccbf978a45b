# Writes did not wait for a late node that a rack needed (record-1)

**Found by** the independent check of the clients' record, on real processes. Nine nodes in three racks were all up, one behind a link of 20 Mbit/s. PUTs were acknowledged with eight shards, and the loss of another rack destroyed 419 of 468 objects. 0.7.0 does the same.

## Cause
The promise speaks of *live* nodes, and the writer waited only for *usable* ones. A node is unusable after 40 ms of silence, or while it is late and its socket is full. That is right where a substitute exists.

## Options
| Option | Verdict |
|---|---|
| Wait while the map has the node as up | Without a controller, or behind one cut link, writes would wait for good. |
| Answer `SlowDown` | The client would send all nine shards again. |
| **Wait until the node is down, or has left a ping unanswered for a second** | The second counts from the silence, so only the first writes wait. A closed connection ends it at once. |

The write sends nothing to that node until it is usable again, so its queue stays bounded. The last check uses the same rule for a node that the record does not name.

## Cost
Where no other node can protect a domain, writes run at the speed of the slowest link: 102 PUTs in 10 s against 652 without the limit, in one run each. A silent node delays them for up to a second instead of 40 ms.

## Tests
`FailureDomainTest.AWriteWaitsForTheNinthShard*` fails without the fix, and `.WritesWaitOnlyASecond*` bounds the wait. `.WritesWaitForTheNinthShard*SaturatedLink` passes without it too, so only the check's own script shows that trigger.
That script now loses no object, with racks or with zones.
