# A tenure that was resumed in another slot counted as complete

## Problem
Seed 3 of the fault campaign failed once other fixes had changed its timing: the cluster was settled, and one member lacked
two shards for good. All nodes had been declared empty by mistake, and then got their volumes back.

## Cause
Meanwhile that node had lost its slot and received another one in the same group. The controller resumed the old volume's tenure
there. Its inventory mark named only the join epoch, so the node checked just its review queue, and not the new slot's shards.
0.5.0 has the same code. I first suspected the new postponement of keys; a trace of the two keys showed that their shard index had changed.

## Fix
The mark names the slot too. Refusing to resume the tenure lost, because the group needs its records.

The marks of 0.5.0 name no slot, so they count as absent. The first start after an upgrade therefore compares every record with
the catalog, besides merging every group, and finds whatever an earlier version left short.

## Cost
One scan of a node's records at that start, during which the status is `warning`.

## Tests
Both cases of `InventoryMarkTest` fail without the fix; in the first, 230 shards stay missing. `Upgrade.RepairsStripesOfVersion030`
and `050` open stores that those releases wrote and called settled, in which 34 and 37 of 40 stripes have 7 or 8 shards. After
`status --check` they kill three nodes and read every object. They guard the upgrade; the merge of any restart finds those stripes.
