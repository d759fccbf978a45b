# Shards of full nodes, and the removal of their substitutes

## Problem
A full member refused its shards, so they stayed on substitutes for good. Drain and removal counted only slots. On real
processes, with 400 objects of 70 kB:

| Case | 0.3.0 | Now |
|---|---|---|
| 13 nodes, 3 full, 1 retired, 2 killed | 41 objects unreadable | 0 |
| 18 nodes, 6 full, 3 retired | 34 groups lacked 5 or 6 shards; no object was lost in this one run | Every group whole |

## Options
| Option | Result |
|---|---|
| The full member rebuilds onto a substitute | Not built. A record's locations are immutable, so readers would not find it. |
| Refuse writes that need a substitute for a full member | Not built. Two full nodes would stop a group's writes. |
| Move the slot of a full member that lacks a shard | Chosen (6cdd331). Repair, redundancy and collection then need no new case. |
| The drained node reports what it holds | Not built. It is stopped before it is removed, and a new leader has no report of it. |
| Members report the substitutes of what they lack | Chosen. It also holds when no node has space for the move. |

Each part alone, in the simulator: without the reports, `RefusesToRemoveTheSubstituteOfAFullNode` fails. Without the moves
too, so do both cases above and `ShardsOfFullNodesBecomeWholeElsewhere`.

## Wrong guesses
The first rule was that a node may go when no member lacks a shard that it has. It passed the directed tests and
1,000 campaign seeds. `spec/retirement.pml` broke it within 500 states: a slot can move onto the earlier holder of another
slot, which then has two shards of the stripe. With that fixed, it found the same with another slot's substitute. So while
a member has two, every other copy stays. The lists of substitutes are per node, not per group, so a removal can also wait
for a rebalance that does not concern it.

Moving slots away frees the node, and rebalancing then filled it again. I expected an endless cycle, but the one simulated
case came to rest with the node full, after 71 epochs instead of 63. A node that has been full now reports how
many slots fit (85154ce). A restart forgets that, which can fill it once more.

A replaced holder used to count as a complete source even if it lacked shards, or if its successor had died with the later
writes. Status then showed such a group as whole.

## Left
With fewer than 9 nodes that have space, substitutes keep their shards and nothing rebuilds one that is lost. Status counts
only members and earlier holders, so it understates redundancy until the slots have moved. A member that missed both a
commit and its notice learns of the substitute from the draining node's sweep, which a removal does not wait for.
