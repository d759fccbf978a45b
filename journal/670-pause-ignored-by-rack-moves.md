# `rebalance pause` did not stop the moves to a new rack

## How it showed
In the second independent check of 0.5.0's operator's tools, a paused cluster of four racks got a fifth. The new nodes had
over 260 slots within 15 s, while the status said `paused`.

## Cause
The pause stopped only `balance_disks`. `move_misplaced_members` had to go on for drains, and it also makes the moves for racks.

## Fix
While rebalancing is paused, it moves only the slots of draining nodes. A group keeps its excess of members in one rack until
the operator resumes.

## Test
`MembershipTest.PauseStopsMovesToANewRackButNotThoseOfADrain` fails without the fix.
