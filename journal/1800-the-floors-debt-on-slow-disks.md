# The floor's debt on disks that are slow by design

All figures are from the simulator, on modeled disks of 125 ms at size scale 1,024.

## Problem
[1730](1730-what-grows-with-the-cluster.md) found that the floor forces repair for 40% of such a disk, ahead of the reservations, because its bucket bounds the debt of one slice.
The bound keeps the floor in a window in which repair waits for only a second. Charging the whole debt (7075ca45) cured the tenants, but let repair wait for seconds on a disk that has slowed a hundredfold, which a unit test forbids.

## Options
The two demands cannot both hold on one disk. With slices of 345 ms, 15% of every second means a slice in every second, which is at least 29% of the disk. Admission sells 80%.

| Option | Verdict |
|---|---|
| Keep the bound | It breaks `reservation` on disks that work as they were sold. |
| Charge the whole debt | It breaks the floor on a slowed disk, where nothing is gained: reads avoid that disk anyway. |
| Shorter slices | Not built. The least I/O takes 125 ms, and 1730 measured 42% less repair for slices of 64 KiB. |
| Charge at least the slice's price, and bound only the part that a slowdown adds (chosen) | Reservations were admitted at those prices. A slowed disk behaves as before, and so does every disk whose slice is priced under about 130 ms. |

## Result

| Seeds 1, 2 and 3 | Tenants short before | After |
|---|---|---|
| `tiny-tenants-on-slow-disks.toml`: 20 nodes, 450 tenants | 35, 25, 10 | 1, 0, 0 |
| The 40 nodes and 750 tenants of 1730 | 127, 152, 150, as measured there | 0, 1, 1 |

The least share of a disk in the second row is 18.1%. The cost: on such disks repair can wait for about two seconds, so a window that holds only that wait breaks the floor. No run here had one.
What remains is one tenant that lacks at most one request, in a window that ends about 2 s after repair starts.

## The other misses of the floor
Of the seven `realistic` seeds of [1700](1700-realistic-seeds-again.md) that broke `repair_floor`, I ran six again. This change does not touch them, and five still break it.

| Seeds | Cause |
|---|---|
| 100612, 100745, 100140 | The mean over the disks is under 1% short of what is due. The floor's rate is only about 0.8 points above 15%. A larger margin would pass these, but that is tuning to the checker, so I left it. |
| 100636 | Two nodes die during a pause of the controllers, and a third pauses just after it. By reading the detector: three silent nodes count as a mass failure, which restarts `out_timeout`. |
| 100711 | A disk slows fiftyfold for 2 s, and gives repair 11% of its wait. Not traced further. |

Seeds 100676 and 100886 have two of the largest misses of `degraded` and `reservation`. Both add nodes while a disk is repaired. The capacity then counts the empty disks, the filled ones are saturated,
and the shedding follows the published order. Only a faster rebalancing, or a capacity that the checker and the status both take from the filled disks, would close them.
