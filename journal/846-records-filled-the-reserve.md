# A full node filled its reserve with records

## Problem
The independent check of 0.5.0's disks kept writing small objects with long keys while one of nine nodes was below `min_free_space`. Its
slots could not move, it stored every record, and its storage failed after about 20,000 objects.

## Cause
Only the write of a shard checked the space.

## Fix
Below half of `min_free_space`, a member refuses the record of a key of which it has none, in commits and in merges. Tombstones, write-backs and
the merges that give it back its vote may go down to a quarter. Keys that it has can always be overwritten and deleted. It is then a member that
has missed commits, which the quorums allow for: it gives no vote for them, and its merges fail, so it reports the group as incomplete and holds
back `tombstone_epoch` as a node that is down does. Its slots move if they can, and it catches up once it has space.

Taking away its vote lost: three such members would stop deletes, and no slot moves in a group with a member that does not vote. A first version
compared each record of a merge with the same free space, and one page overran the test's reserve.

## Cost
For new keys, such a member is one of the two faults that a group tolerates, and with three of them such PUTs get 503. Before, its storage failed.

## Tests
`SpaceReserveTest`, of which two cases failed without the fix, and `test_a_full_node_keeps_its_reserve` on ext4.
