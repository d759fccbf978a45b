# The state was `ok` although slowed disks left a reservation unserved (J42)

**Found by** the design of the weights ([1750](1750-disk-weights.md)). With half of the disks five times slower, a reservation of 75% of the capacity was not served, and the state stayed `ok`.

## Cause
The state compares the reservations with the sum of the disks' speeds. Writes need the slow disks too, so the *deliverable* capacity is lower.

## Fix
Comparing with that instead would change the promise `degraded`, and would call a cluster degraded that serves everyone. So it is a further cause of the shortage detector, `busiest_disks`, with the rule of `filled_disks`:
the reservations take over 90% of the deliverable capacity, and one is unserved in two samples. Any other cause goes first.

**Cost.** The leader computes the deliverable fraction once a second. **Test.** `ReservationScenario.TheStateIsDegradedWhileSlowed*` fails without the fix for its three seeds. The scheduler's campaign was not run.

## The three smaller parts of J42
| Part | State |
|---|---|
| A repair is wrongly reported as late | 6a9246af reported it only after three forecasts in a row. A repair that could not meet a deadline of 8 s was then reported too late (`RepairDeadline.StatusSaysWhen*`), so it is reverted. A slow start and a slow repair have the same first seconds. `KnownIssueLateRepair.*` |
| `tierq plan` is 23% off | A forecast. [1742](1742-plans-and-drains.md) has the correction that did not help. |
| A slow disk "at 100% speed" | Both are true: it has its model's speed, and under half of the median's. Unchanged. |
