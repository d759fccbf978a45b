# Placement: a balanced table, and repair by incoming count

All figures are from the placement code alone, with 12 disks per node and 100 slots per disk.

## Creation

| Slots per disk, lowest to highest | 18 nodes | 600 nodes | 1,000 nodes |
|---|---|---|---|
| Nine random disks on distinct nodes, as hashing gives | 75-124 | 65-139 | 65-144 |
| **Stride scheduling over racks, then nodes, with a random phase** | 100-100 | 100-100 | 100-101 |
| Time | 3 ms | 176 ms | 299 ms |

Ten nodes each of 4, 12 and 24 disks get 100-101. A final pass of the rebalancer changes none of these figures, so it was
removed, and then put back: with one node too large for its share (60 disks beside eleven nodes of 2), the new cluster
otherwise starts with 7 moves.

## Repair destinations

The obvious rule, the disk with the fewest slots, fails when a node is lost while an empty one is being filled:

| Of the lost node's 1,200 slots, those that go to the empty node | 18 nodes | 600 nodes | 1,000 nodes |
|---|---|---|---|
| Fewest slots | 1,200 | 1,200 | 1,200 |
| **Fewest incoming slots, then fewest slots** | 72 | 12 | 12 |

Twelve disks would have done the whole repair. For the same reason an emptied disk gives its slots away and is refilled
afterwards, although that moves the data twice. Planning one lost node of 1,000 takes 18 ms.

## Rebalancing

A slot moves only from a disk above its target to one below it, and only if their difference exceeds 1, so no slot moves
twice. The planner keeps no state, and a new leader simply continues.

| Nodes, old + new | 9 + 1 | 18 + 6 | 10 + 20 | 60 + 1 | 120 + 12 |
|---|---|---|---|---|---|
| Moves / the new nodes' fractional share | 1.000 | 1.000 | 0.999 | 0.996 | 0.998 |

All end within 1 slot per disk. Ratios below 1 come from rounding the target down.

## Scatter width

Disjoint cells were chosen over a sliding window on a ring, which was not built. In a cell, repair and rebalancing are the
unchanged algorithms on fewer nodes, and the bound holds through repair. The price is a width that is rounded down (600
nodes at width 40 give 39, and 60 nodes give 29), and that grows when nodes are added.
