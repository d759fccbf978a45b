# Decoded ranges overloaded the disks (record-8)

**Found by** the check of a client's record against every promise. Two of 12 nodes were down, 77% of the remaining capacity was reserved, and a bronze tenant read ranges of 1 KiB.
Bronze got 72% of its reservation and a gold writer 89%, while the state was `ok`.

## Cause

A range pays for one shard. If that shard is missing, it takes six reads. With a sixth of the shards missing, a range costs 1.83 times its price.

**The promise cannot hold if every range is to be served.** Bronze's 620 units/s would take 1,137 of the 1,000 that the disks deliver. A code of 6+3 has no cheaper way to decode a byte, and serving only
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

## What the independent check corrected

- The argument holds for cold ranges that must all be served. The case's clients draw a new range after each refusal, so 582 intact and 38 decoded ranges per second would fit beside gold.
  A gateway that refuses decoded ranges first would meet the case's condition, at the price that some bytes are hardly readable. A cache of decoded stripes would help too. Neither was built.
- I had replaced the real-process test by one of gold and the status, which would pass with bronze at zero. The old test is an expected failure again, and the new one has bronze's part.
- 5.5 s is beyond the 5 s of `degraded` if that time counts from the kill. `DecodedRangeTest` waits 7 s.
