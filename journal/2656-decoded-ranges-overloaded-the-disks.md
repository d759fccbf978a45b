# Decoded ranges overloaded the disks (record-8)

**Found by** the check of a client's record against every promise. Two of 12 nodes were down, 77% of the remaining capacity was reserved, and a bronze tenant read ranges of 1 KiB.
Bronze got 72% of its reservation and a gold writer 89%, while the state was `ok`.

## Cause

A range pays for one shard. If that shard is missing, it takes six reads. With a sixth of the shards missing, a range costs 1.83 times its price.

**The promise cannot hold in this case.** Bronze's 620 units/s would take 1,137 of the 1,000 that the disks deliver. A code of 6+3 has no cheaper way to decode a byte, and serving only
the ranges whose shards exist would make the others unreadable. So the case's condition, 90% for both tenants, stays unmet. What can hold is the order of shedding, and a true status.

## Options

- **Charge the tenant the true cost.** A gold tenant with a few ranges would then be short on every sold-out cluster with a node down, although there is room, and bronze would not.
- **Tag the extra reads as spare work.** A congested disk refuses those first, so the same gold tenant would fail beside any flood.
- **Count the excess against the capacity.** Chosen. The gateways add it to their receipts and usage reports, for reserved requests only, so a flood sheds nobody.

`subtract_reconstruction` lowers the capacity only once the reservations, their margin, the excess and repair's floor no longer fit. A tier that the plan sheds is still entitled to what is
free before any spare work, so a plan that is too cautious costs little. The status names `reconstruction` only if a tenant is really unserved, as it does for the network.

## Results

In the case, gold now gets 102% and bronze 77%, and the state is `degraded`. `DecodedRangeTest` has gold at 640 of 760 units in a window without the fix, and at 840 or more with it. The status follows 5.5 s after the kill.

Without the fix, bronze *completed* its whole reservation in that test, which at first looked like room that the fix wasted. It cannot have included the decoded sixth, which needs more than the disks' time. With the fix, 230 ranges/s × 1.83 and gold's 88 are the capacity of 500.

The real-process test had demanded both reservations. It now demands gold's, and the status.
