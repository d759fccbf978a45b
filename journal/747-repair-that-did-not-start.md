# A dead node did not go out

| Found by | Trigger | Cause | Fix |
|---|---|---|---|
| The independent check of 0.5.0's background work | A mass failure begins within the node's `out_timeout` | Its timer ran on, but no node went out during a mass failure. | A node that has been silent for twice the down timeout outside any mass failure is a separate failure, and goes out on time. |
| Journal 86 | Every term is shorter than a second, as on saturated CPUs | Each leader gave every node a new second to find it. | That second is summed over consecutive short terms. It starts once most nodes have found the leader. |

Both facts pass to the next leader in the etcd key `note`. Deriving the first from the times at which nodes went down lost: after each failover, the two earliest nodes of a slow mass failure would look separate.
Keeping the second in each controller's memory lost, because a controller does not know whom the others have heard.

Tests: the three of `OutTimeoutTest` fail without the fixes. They force the short terms by pauses; saturated CPUs were not measured.
