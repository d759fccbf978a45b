# Campaigns after the fixes of interrupted writes

All runs are in the simulator, with the fixes of entries 2000 to 2003 and no other change since 0.7.0.

| Run | Seeds | Result |
|---|---|---|
| `interruptions` on 0.7.0 | 1-120 | 115 fail |
| `interruptions` | 3001-3500 | 499 pass |
| `interruptions`, with writers that repeat after a conflict | 4001-4500 | All pass |
| `CombinedFaultsTest`, before the last rule of entry 2000 | 400-519 | All pass |

Seed 3020 failed the part's check of its own coverage: every later write had a conflict, so none was acknowledged. Most conflicts came while the holders were paused, so a third member had the interrupted writes, probably from a merge just before.
That is allowed. The later writers now repeat, as a client would, and the part finds the same 115 failures on 0.7.0.

`CombinedFaultsTest` is the test of commit b749b414, which had no recorded result. It overlaps splits, zone outages, disk changes and destroyed nodes. Its seeds from 400 on draw from all twelve kinds of step, so I kept that mix.
A seed takes about 10 s, and CI runs two.
