# A durable queue for missing and unneeded shards

## Problem
After a restart a member looked up the shard of every record, and each sweep looked up the record of every shard. With a
million objects, a restarted node was whole after 18 to 29 s (real processes, entry 343).

## Options
| Option | Result |
|---|---|
| A digest of the catalog, against one derived from the records | Not built. Under load they always differ by a minute of garbage, and the catalog is not ordered by group, so any difference scans a disk. |
| Pending keys inside the counters' put | Not built. Garbage waits a minute: hundreds of keys per put. |
| One set of marked keys | Not built. Removing a mark races with a new change while the review waits for a lookup. |
| A queue in generations | Chosen. A change marks its key in the current generation, and the sweep consumes earlier ones, so there is no race. |

## Rules
- A shard's write, a corrupt shard's erasure, and a record that needs or frees a shard here put the key in their own batch. A small
  set in memory lets a shard, its record and a hot key's versions share one put.
- A review queues the key again unless the disk has exactly the right shards. The rules for erasing are unchanged.
- A tenure is marked as inventoried once it is complete. Its restart then checks only the queue. The mark goes when the membership
  does, because a recovery can resume a tenure whose shards were erased.
- Erasing an ended tenure queues its keys for every disk, since records do not name their disk. An earlier holder thus frees its
  shards when the slot is complete, where it used to free them one by one.
- A failed disk's keys leave the queue, and its catalog is audited if it returns.

## Cost
A write costs each holder of a shard one put, and later one seek, one get and one erasure. I did not measure that apart. The
restart's check grows with the writes since the last sweep, at 32,000 keys per second.

## What is found later now
A record or catalog entry that storage loses without an error used to be found within ten minutes. Now that takes the audit after
each scrub. To make up for part of it, any read of an undecodable record fails its disk, where only a merge's did. A store of 0.3.0
has no queue, so it gets one inventory and one audit of its catalog, in the background.

## A full cluster
Deletes need no space but the reserve, and their shards go after `collection_delay`. DeleteBucket first writes a mark of one byte,
which a full node refused. It now accepts such a shard into half of its reserve.
