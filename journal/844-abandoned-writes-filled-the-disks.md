# Abandoned writes filled the disks under any quota

## Problem
The independent check of 0.5.0's guards closed the connection near the end of large PUTs. Their shards counted against no quota, and stayed
for `write_timeout`, because no node can tell such a write from a slow one.

## Fix
The writer can tell. If a `StripeWriter` is destroyed before it has sent a commit or a proposal, no other process knows its record, so it
releases the shards with exactly its version. If it has sent the commit of a piece, it also stores a tombstone under the key of piece 0, and the
anchor's check then collects the segment. Nothing is released for the protocol's own values, since another gateway may commit a manifest, or
once a reader has been given the record. If the gateway dies or the messages are lost, `write_timeout` applies as before.

A release of every sixteenth version searches the disk for all lower versions. For a discarded write that would have erased the current
object, so such a release never searches.

Counting pieces against the quota lost: a large PUT would be refused for its own bytes, and a tenant for writes that a dead gateway left.

## Cost
One tombstone for each abandoned write, and one more lookup for each check of a pending write. An anchor is checked in every pass during its
first `collection_delay`. The first version waited for that delay and for the head's pins, and the original script still found 839 MiB after
70 s; a discarded write has no reader, so its pieces wait for neither. Its head still waits one to three times `collection_delay`.

## Tests
`UncommittedWriteTest.AbandonedWritesAreErased` fails without the fix. The suite's other tests check what must stay: the current version, an
open write of the same key, a write whose commit timed out, and a manifest.
