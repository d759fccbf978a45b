# The fault campaign and its planted bugs

## Problem

Directed tests check the failures that someone thought of. The campaign (`tests/campaign`) draws a cluster and faults
from a seed, then stops the faults and requires full redundancy. All figures are from the simulator.

## What it found

Of the first 1,000 seeds, 11 failed.

| Seeds | Cause | Fix | Regression test |
|---|---|---|---|
| 3 | An empty node got the map before its first sync, and sent cluster id 0 for good. | Take the id when sending. | `EmptyNodeRegistersWhenTheMapPrecedesItsFirstSync` |
| 4 | After a power loss of the whole cluster, a group with joining members and empty disks never had enough sources. | The second rule for catching up | `GroupWithThreeJoiningMembersRecoversFromPowerLoss` |
| 4 | Artefacts of the corruption injection | The injection was corrected, and replies after its sync. | |

Two more flaws were fixed with them: a node at a dead node's address could vote twice
(`NodeAtTheAddressOfADeadNodeVotesOnce`), and a superseded process kept serving (`SupersededProcessStopsServing`). Each
of these four tests fails with its fix reverted.

## Making it stronger

After that 2,000 seeds passed, but a campaign in which every request may fail says nothing about availability. It now
checks every deadline, and has a round with two nodes down in which no request may fail. It also draws racks, drains,
full disks, failed syncs, permanent losses and slow uploads. A seed went from 0.3 to 0.4 s.

The new round at once failed 10 of 200 seeds, all from one flaw in the new check of slow uploads
(55-review-of-the-storage-protocol.md). The old campaign had found none of the eight flaws in that entry: they need more
data losses, keys or time than a seed has, or real storage. Random faults do not replace reading the code.

Seeds 1 to 10,000 then passed: 7,406 at commit 18c164d, and the other 2,594 at 726313c, which adds the record cache and
the absorption of superseded writes.

## Planted bugs

A switch in the product for each bug could be left on, and would clutter the hot path. So CMake compiles a copy of one
source file with a string replaced, and links it ahead of the library. The configure step fails if the string does not
occur exactly once. The test must fail with the expected message, so a crash does not count.

A random run is a poor detector for the quorum bugs. A write is on 7 members, so an empty voter shows only with a version
that exactly 5 hold, and a read through the one quorum that misses the other four. `tests/node/quorum_test.cpp` builds
those states directly, in about 50 ms each. `ninja -C build NAME_campaign` builds the campaign with the bug `NAME`.

| Planted bug | Seeds that fail |
|---|---|
| Acknowledge a record before its sync | 24 of 24 |
| Acknowledge a shard before its sync | 3 of 30 |
| Skip the write-back | 1 of 30 |
| Let an empty node vote | 0 of 30 |
| Let an old disk vote | 0 of 30 |

After the last fixes, seeds 1 to 10,000 ran again at `66fcfdf`, in 162 s on 32 cores. All passed.
