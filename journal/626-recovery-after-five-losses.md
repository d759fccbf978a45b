# `recover` refused for good after five losses in one group

## How it showed
The second independent check of 0.5.0's operator's tools lost etcd and 5 of 18 nodes' disks. All nodes ran, five declared empty, and `recover` found no majority. None of
100 objects was readable; with etcd intact, 99 were.

## Cause
Even when all members had answered, it demanded a majority with data in every group, because empty storage may be a failed mount.

## Fix
Storage that the operator has declared empty counts towards that majority, and the error names this way out. Undeclared empty storage still does not.
If the lost disks were the only ones with some version, it is gone.

## Test
`RollbackTest.RecoveryUsesTheSurvivorsOfAGroupOnceItsLostDisksAreDeclared` fails without the fix.
