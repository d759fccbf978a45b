# A deposed leader refused its successor's nodes

**Found by** `RandomFaultTest.HasOneHistoryAndConverges`, which failed with 12 of 199 seeds. A command failed with "the controllers' state in etcd is outdated", although nothing had been restored.

## Cause
A version that the leader lacks was evidence of a rollback only after the leader had renewed its term. But if its groups already served, it refused the node at once, as one of another history. A deposed leader thus refused every node that had its successor's map.
With most slots refused, it answered commands and polls with a final error instead of letting them find the new leader.

## Fix
A first refusal is now a suspicion too, and takes effect only if the state still lacks the version after a renewal. That also covers a node that gets an epoch from a follower before the leader's own commit has returned.

## Cost
A node with a foreign volume learns the reason one heartbeat later.

## Test
`FailoverTest.ADeposedLeaderDoesNotTakeItsSuccessorsMapForAnotherHistory`. `RandomFaultTest` now passes with each of the seeds 1 to 200.
