# An abandonment needed the slots that it frees (operations-5)

**Found by** the independent check of the operator's tools. After `recover --lost` of 11 of 14 nodes, `group abandon` asked for that same recovery again, for good.

## Cause
An administrative change needs nodes with a majority of all slots, so that two leaders on copies of etcd cannot both complete one. The slots of lost groups move only after the abandonment, so the majority never formed.

## Fix
The slots of a node that is declared lost, and has not registered in this incarnation, count for neither side. That holds for the abandonment, for further declarations, and for the acknowledgement of every change.

Leaving out *every* node that is declared lost was rejected. A declaration that only one side of a partition has stored would shrink that side's total, while the node may run on the other side, and both would have a majority.
A node without an epoch of this incarnation can support no leader of it.

## Tests
`RollbackTest.GroupsCanBeAbandonedWhileTheNodesThatARecoveryGaveUpHoldMostSlots`, and `test_groups_can_be_abandoned_after_a_recovery_without_a_majority`. `TwoLeadersTest` and `CopiedEtcdTest` guard the majority.
