# Moves put a third node in maintenance into a group

**Found by** the independent check of 0.5.0.

**How it showed.** PUTs got 503 once the nodes in maintenance were stopped, although each had been accepted.

**Cause.** Only the command checked the groups. The planner did not know of the maintenance.

**Fix.** Rebalancing, drains and moves off slow disks avoid such a destination. For a lost or full member it is the last choice within the cell, because redundancy comes first.

**Cost.** A drain that has no other destination waits until a maintenance ends.

**Test.** `MaintenancePlacementTest`, which was an expected failure.
