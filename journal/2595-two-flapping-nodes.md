# Two flapping nodes, or a new leader, ended a hold

J41, two of the limits that [1670](1670-holding-down-a-flapping-node.md) had stated for its own design. Each outage of a flapping node then made two epochs again, and their merges.

| Trigger | Cause | Fix |
|---|---|---|
| Two nodes flap | A hold ends at any other fault, and each node was the other's. | One more node that is held down is no such fault. Ten other nodes must still be up, and a real fault ends both holds. |
| The leader changes | The outages were only in its memory. | Their count and the age of the last one join the observations that a leader passes on, once the upgrade is finalized. |

Holding any number of nodes was rejected: with three, a group would get temporary members although all its nodes answer. Passing on the time of each outage was rejected because the observations share one transaction.
A new leader therefore dates all outages like the last, and starts the hold time anew.

**Cost.** While two nodes are held, a read that loses a third member needs a lease on five of the other six, or seven replies, until the hold ends about a second later.

**Still open.** The first five outages cost their merges. A device that hangs repeatedly restarts its node, which resets the count; that was not attempted.

**Tests.** `FlapDamperTest.TwoFlappingNodesAreBothHeldUntilAThirdFails` and `ANewLeaderContinuesTheHold`. Both failed without the fix.
