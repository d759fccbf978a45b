# In every 256th epoch, conditional writes counted as quota credit (leads-5)

**Found by** the independent check of suspected losses. After 20 conditional PUTs of 4 bytes, a tenant with a quota of 1 MB stored 200 MB.

## Cause
The usage counters took any tombstone whose metadata starts with `0xfe` for a credit. A proposal is a tombstone whose metadata starts with the low byte of an epoch.

## Fix
The key's kind now decides how metadata is read: only the tombstones of objects and uploads have credits.

The stored counters of 0.7.0 may include false credits. Under the new rule, nothing would add them back when their proposals are purged, so the error would have become permanent.

| Option for the stored counters | Verdict |
|---|---|
| Invalidate them | One line, but every node of a rolling upgrade would read all its records before it serves. |
| Visit the tombstone queue (chosen) | It lists every proposal, and holds only tombstones that are not purged yet. The start adds back their false credits, and stores the marker `5` in the same batch. |

My first plan was to read only the queue's entries of epochs that end in `0xfe`. But the queue has the ballot's epoch, and the metadata that of the proposed record, which can be earlier.

## Cost
One scan of the tombstone queue at the first start. After a return to 0.7.0, each node counts all its records once, because that release does not know the marker.

## Tests
`UsageCountersTest.*`.
