# A zone with one rack raised the rack limit of the others

core-10, **found by** the independent check of the storage protocol of 0.7.0. With two, two and one racks in three zones, the loss of a rack of the first zone delayed a tenth of the PUTs by seconds, and `ok-to-stop` refused that rack.

**Cause.** A cell had one limit of members per rack: the lowest with which it can form a group. The single rack needs three, so rebalancing could also put three members into one rack of a zone that has two.

**Fix.** Each zone has its own limit: the lowest with which it gives a group as many members as under the cell's limit.

| Option | Verdict |
|---|---|
| The lowest limit with which the whole cell still forms a group, zone by zone | Not built. With four zones, the order of the zones would decide which one loses capacity. |
| Lower it only from three to two | Not built. It would need a second rule, and one member per rack also survives the loss of two racks. |

**Cost.** An existing cluster whose zones differ in their number of racks moves slots after the upgrade. In a zone with three racks, each now holds a third of that zone's slots whatever its size, as it always did if all zones had three.
The loss of the only rack of one of three zones is the loss of that zone, and interrupts writes. The fault model now says so.

**Tests.** `PlacementTest.AZoneWithOneRackDoesNotRaiseTheRackLimitOfTheOthers`, which failed before, and `test_the_loss_of_one_of_five_racks_interrupts_no_write`.
