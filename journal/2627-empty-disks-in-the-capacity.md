# Empty disks in the capacity (J31): an attempt that failed

**Found by** the `realistic` campaign. All figures are from the simulator, on modeled disks.

When nodes are added or return while about 80% is reserved, the promise counts their disks at once, but reads can use them only after the rebalancing.
Once the reservations exceed 90% of the filled disks, the tiers are fitted into 80% of those. That step sheds an eighth at once, and in seed 100261 repair took 25% of the disks while gold got 85%.

## The attempt

226792ca fits the tiers into 90% of the filled disks, which removes the step.

| Seed | Largest miss before, requests | After |
|---|---|---|
| 100261 | 83 | 47 |
| 100886 | 479 | 163 |
| 100676 | 129 | 129 |
| 110042 | 344 | 515 |
| 110255 | 8 | 19 |
| 110248 | 0 | 0.6 |

No seed holds. With repair's floor, the filled disks are asked for 108% of their time, and their queues then choose who is short instead of the published order. It is reverted.

## Why no plan can keep the promise

In 110248 the nine old disks serve 2,898 units/s, and the reservations are 3,169. In 110145, reservations with their margin and repair need 14.1 disks, and 14 hold data. Only placement could help, by sending new writes to the empty disks at once, and that does nothing for reads.

One lead is left. If only the old disks are slow, the gateways take their speed for that of all disks, and so have the rebalancing shed although it would end the shortage (110042, 110248).
