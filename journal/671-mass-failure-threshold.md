# Three of 14 nodes were no mass failure

## How it showed
The independent check of 0.5.0's repair stopped 3 of 14 nodes, which is 21%. They went out after `out_timeout`, although the
manual says that none does with over 2 nodes and over 15% down.

## Cause
The limit rounded 15% of the nodes up, and a mass failure has to exceed the limit.

## Fix
It rounds down. The cost is the documented one: where 15% is no whole number, one failure fewer now makes repair wait for
`mass_failure_timeout`. Clusters of up to 13 nodes are not affected.

## Test
`MembershipTest.ThreeOfFourteenNodesAreAMassFailure` fails without the fix.
