# New nodes joined a cell without slots

## Problem
The independent check of the operator's tools retired one of two cells (`scatter_width = 10`) and added 11 nodes. Two to four of them stayed
at 0 slots, while the status counted their capacity.

## Cause
`select_cell` added one group to each cell's count, to avoid a division by zero. The empty cell then had the fewest disks per group, and
rebalancing moves no slot between cells.

## Fix
A node joins the cell that has the most slots per disk, counting the node as one disk, so never a cell without slots. A node that has already
joined such a cell must be removed and added again.

## Test
`PlacementTest.AddsNoNodeToACellWithoutSlots` fails without the fix.
