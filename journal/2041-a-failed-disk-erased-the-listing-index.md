# A hung disk removed live keys from all listings (leads-1)

**Found by** the independent check of suspected losses, on real processes. All groups were complete and GET returned all 200 objects, but the listing had 8. DeleteBucket then succeeded, which lost the others.

## Cause
A node has one listing index for all its disks, and a record for each membership interval. When it erases an ended interval, it also erases a key's index entry unless the current interval has the key.
It asked the membership table for the current interval, and that table omits the groups of a failed disk. So a slot that had moved to another disk of the same node lost its entries if that disk hung across the next collection.
The disk then rejoined with its records. Members compare only records, so nothing noticed, and an overwrite does not index a key that exists. The damage accumulated over the members.

The function ten lines below already used the map, and its comment gave this very reason.

## Fix
Both decisions now use `find_current_interval`, which reads the map. No other caller erases an entry on the strength of a missing membership: `unlist_deleted_keys` skips such a key.

Clusters of 0.7.0 may have the damage, so the audit now restores the entries of existing records. It runs after each scrub, and at a node's first start after an earlier release, which it recognizes by the marker of the usage counters.
0.7.0 rewrites that marker, so a return to it and a second upgrade audit again. The audit also no longer counts a failed disk as done.

| Option for the repair | Verdict |
|---|---|
| Write every entry again | No reads, but a synced write for each 64 records at every audit, and a full index could not take it. |
| Read each entry, prefetched off the event loop (chosen) | Writes only what is missing. |
| Repair before the node serves | 300 million point reads would keep a node down for far longer than `out_timeout`. |

## Cost
One point read for each record in an audit, and one full audit after the upgrade. At 6,400 records a second, that is 13 hours for 300 million records (computed). Until then, a damaged cluster lists as it did before.
A tombstone's lost entry is not restored, because it cannot be told from one that was removed on purpose.

## Tests
`ListingIndexTest.*`.
