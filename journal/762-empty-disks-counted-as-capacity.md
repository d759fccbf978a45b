# Empty disks counted as capacity

Found by two independent checks of 0.5.0. Adding nodes to a degraded cluster made it `ok`, gold fell 12-13% short, and the rebalancing
did not move.

## Cause

The gateways fitted the tiers into all live disks. They released more reserved work than the old disks could serve, so the tiers had no
order, and those disks shed the rebalancing.

## Fix

`compute_filled_fraction` counts a disk by the slots whose data it holds, relative to a full disk. If the reservations exceed 90% of that
capacity, the tiers are fitted into 80% of it. Below 90% nothing changes, since the old disks can still serve everyone. The disks are told
that the cluster is degraded only if it would be with all disks, so the rebalancing gets the background share.

The status keeps reporting the capacity of all live disks, which is the promise's definition, and is `degraded` for `filled_disks` while
a reservation is unserved. Reporting the smaller capacity lost for that reason.

## Cost

Bronze is shed further than it must be, by the rebalancing's share. That departs from the published order, but the order alone would never
end the shortage. If the reservations exceed 80% of the capacity even with the new disks, the rebalancing is still shed first.

Tests: `FilledFraction.*`, `ReservationScenario.GoldKeeps*`.
