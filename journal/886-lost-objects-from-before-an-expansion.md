# Lost objects from before an expansion blocked a drain

**Found by** the independent check of [881](881-a-drain-made-a-mistaken-declaration-final.md). Ten nodes grew to 14, and the four new ones lost their
disks and were drained. They kept up to five slots, and could not be removed.

**Cause.** A record names the disks of its write. After a move, a member that lacks the shard takes those for substitutes, on which it depends.
The drain gave the same nodes other slots of the group, and a source is kept while another slot depends on the new holder.
[840](840-lost-objects-blocked-a-drain-again.md) had fixed this for earlier holders only.

**Fix.** A substitute that is up, and has answered that it has none of the lost shards, is no dependency either.

**Test.** `LostObjectTest.DrainEndsIfTheLostObjectsAreOlder*` fails without the fix.
