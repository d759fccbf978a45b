# The manual allowed snapshots of different times (staggered-snapshots)

**Found by** the independent check of the operator's tools. It restored a cluster from snapshots that were 4 s apart. Of 60 objects that were overwritten meanwhile, 30 to 60 got 503. Unchanged objects were whole.

**Cause.** The newest record wins, and its shards can be in no snapshot. Since the fix of such restores' outage, the manual said that snapshots need not be simultaneous. That was true of the cluster's start, but not of the objects.

**Fix.** The sentence was never released, and the manual now asks for one instant or stopped gateways. Serving the predecessor instead was not built: a read cannot tell shards that never existed from shards that are lost, and would then return an old value after a real loss.
The check found no unreadable object if all indexes came first, and all disks within `collection_delay`.
