# Why a request still makes 10.8 calls

After [2320](2320-predicting-unseen-keys.md) and [2321](2321-releases-in-the-commit.md), the reference load makes these calls, without limits, reports and probes. The simulator counts 10.9 with 130 nodes.

| Request | Share | Calls | Per request |
|---|---|---|---|
| Small read | 63% | 5 lookups, 1 read | 3.78 |
| Stripe read | 27% | 9 lookups, 6 reads | 4.05 |
| Small write | 7% | 5 claims, 4 copies, 9 commits, 9 confirmations | 1.89 |
| Stripe write | 3% | 9 of each | 1.08 |

## Lookups from three members

They would save 1.26 calls, and four members 0.63. Any three members include one of the seven that hold a write, but only within one group epoch. `spec/read_quorum.pml` models a reader with an old map:

| Read quorum | Result |
|---|---|
| 3 | One replaced member and the two that missed the commit answer with the old value, and with valid leases. No clock needs to fail. |
| 4 | The same with two replaced members, as many as may join at once. |
| 3 or 4, and a new member waits until the old members have the map or their leases have ended | Safe while clocks run. It fails if the clocks of that many members stop, with the gateway's. |
| 5 | Safe without any clock while at most four members are cut off. |

The third row is the best that fewer than five can do. A group must go on without four of its members. If those and a gateway are frozen meanwhile, their state is as if no time had passed, so a read that hears only them returns the old value.
Today that takes five members and a gateway. A rack may hold three members and a gateway. So five is the least number that keeps the [assumptions about clocks](../docs/developers/failures.md#clocks).
The replay after a rollback also stops at five members, and would need seven.

## Fewer members in the other rounds

Commit 18b58ffc has these, and was reverted. Simulator, one run each; p99 during repair in ms. "Large" has 130 nodes, 32 ms disks and lossy links of 6 ms. "Small" has 18 nodes, 0.5 ms disks and round trips of 0.9 ms.

| Variant | Calls saved, by calculation | Large: stripe reads; writes | Small: stripe reads; writes |
|---|---|---|---|
| Unchanged | | 370; 453 | 5.23; 8.57 |
| A stripe read asks 8 members | 0.27 | 397; 495 | 5.48; 8.71 |
| A stripe write claims on 5 | 0.12 | 376; 483 | 5.19; 8.74 |
| The first commit goes to 7 | 0.20 | 373; 563 | 5.20; 881 |

Each saves 1-2.5% of the calls, and costs more than that in a p99. The last has no hedge, so a dead member costs it a timeout; a hedge would remove the 881 ms, but not the 563.

These were not built:

| Idea | Calls saved | Obstacle |
|---|---|---|
| Send the claim with the shards, under a guessed version | 0.55, and a round trip | Callers use the version and the previous record before the first byte is written. |
| A member with an idle disk answers a lookup with its copy | About 0.3 | The gateway could not tell that member from a slow one. |
| Confirm on seven members only | 0.20 | The other two would finish the commit themselves after 2 s. |
| Take the replies to shard writes and commits as the answers of a write's check | Up to 0.16 with slow nodes, and none without | Each holder would need a time of its own, which must also cover a pause of the gateway. |

## CPU time at the gateway

One profile of real processes, 12 nodes, 5,300 requests/s, native protocol: lookups have 9% of a gateway's samples, of which the table of delays has 0.3 points. The read path has 8%, and the kernel 28%.
No function of the two has more than 2.4%, and `operator new` has 1%. I changed nothing there.
