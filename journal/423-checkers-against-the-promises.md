# Changes of the checkers, and a review of earlier ones

Each change has a test in both directions.

| Checker | Change | What the promise says |
|---|---|---|
| `degraded` | Stricter: a status from before the first request is skipped only if the run starts oversold. 7e84603 skipped all. | Degraded means that reservations passed 80%. |
| `degraded` | CPU time or the network may be named, until 10 s after a window with an unserved reservation. | Either can make the cluster degraded. |
| Completions | A reply over 2 s after its client's resume counts when it arrives. Stricter for `limit`. For `reservation` it was owed, but counted nowhere. | A request completes when the gateway sends its reply. |
| `isolation` | Windows are skipped until the reserved rate has worked off the outage of the tenant's own client. | It covers tenants that ask for at most 80% in every second. |
| `repair_floor` | A slowed disk is judged from twice its longest I/O, and always for a whole window. | The share is of the running time of a disk that has repair waiting. |
| `weight` | Added nodes need not be busy while rebalancing remains. | It is judged on evenly spread keys. |

Refused: to skip `isolation` after a pause of gateways or nodes, in which the tenant asked evenly. Not built: the control run that would move
a slow network's shortfall from `reservation` to `degraded`. Three of 400 seeds would need it.

## The relaxations of entry 365

| Relaxation | Verdict |
|---|---|
| Refused demand is not owed during an outage of every gateway | Granted: every request is excused then. |
| A conditional put that a plain write overtook may get a 503 | Granted: `answered` allows an error, and the outcome is judged as unknown. |
| Busy replies are no failure in saturating runs | Granted: the check of reservations counts them as unserved. |

Two tolerances remain that the promises do not state, because no system could do without some: a pause in a request's last 2 s ends its
connection's life for `answered`, and a lowered limit has 1 s to reach the gateways.
