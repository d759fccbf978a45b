# A drain made a mistaken declaration final

**Found by** the independent check of the operator's tools, on real processes.

**How it showed.** Four nodes were declared empty by mistake, and drained. With all their intact volumes back, 271 to 600 of 600 objects
stayed unreadable. Without the drain, all returned.

**Cause.** A reader looks for a shard on the slot's member, on its earlier holders, and on the disks of the original write. A drain
[ends although objects are lost](840-lost-objects-blocked-a-drain-again.md), once the node has none of their shards, and then takes it off
the list of earlier holders. That was true of the replacement, but the entry was also the only pointer to the volume. It took shards
that had moved since their write, which no test had.

**Fix.** A node tells the leader which slots it held, or had held, in its stored map. If its storage is not the registered one, the leader lists
it again as an earlier holder of those that are incomplete.

I wrote that this also covers a removed node that returns with `returning-disk`, without trying it. The check of the fix showed that the leader
refused such a volume before it looked at that file. It admits it now (`LostObjectTest.RemovedNodeReturnsWith*`, which failed before).

| Option | Why it lost |
|---|---|
| Keep the entry of an emptied node | Its drain would wait for the deletion of the lost objects again. |
| Keep it, with a mark that the drain ignores | It changes the map's format, and the node's removal would still lose the pointer. |

**Test.** `LostObjectTest.ReturningVolumeCountsAfter*` fails without the fix. With the fix it first failed too, which I took for a drain that
did not end. The fixture had indexed the list of nodes by id, although a removed node is not listed.
