# `healthy` beside objects that had lost a stripe or a part

**Case:** operations-6. **Found by** the independent check of the operator's tools of 0.7.0.

**How it showed.** After `tierq group abandon`, 10 to 15 of about 22 listed objects were unreadable, and `tierq status --check` succeeded.

**Cause.** The health counts the shards of the records that exist. A tail stripe and a part have records of their own, in other groups. Once those were abandoned, no member lacked anything.

| Option | Result |
|---|---|
| Stay `critical` after an abandonment until the operator acknowledges it | Not built. It says nothing about the objects, and is wrong after the acknowledgement. |
| Gateways report the reads that fail | Not built. An object that nobody reads would stay unknown. |
| Delete incomplete objects | Not built. An import may still complete them, and the tenant must learn of the loss. |
| One member of each group looks up what its records refer to | Chosen. |

The member in slot 0 does that. While it is down the status is not `healthy` anyway, so no other member takes over, and a restart repeats no audit. It stores its result.
From an abandonment until that audit has ended, the status counts the group as not yet checked. That audit skips the later writes, and the tail stripes in groups that were never abandoned.
It skips nothing in a group that was itself abandoned, whose key may have returned to a record with collected stripes.

A full audit follows each scrub. It finds what restored snapshots or an abandonment under 0.7.0 have left, since neither has an epoch in the map.

A missing record counts only if a lookup then still returns the same version of the object, because the stripes of a replaced one are collected. Parts count only through a manifest:
the parts of an upload whose own key was lost could not be deleted by any tenant, and would keep the health `critical`.

**Test.** `IncompleteObjectTest.*`, for large and for multipart objects. The count in the status equals that of the objects whose reads fail, also after a restart of all nodes.

**Cost.** After each scrub, one lookup for each tail stripe and part, and one read of each manifest. After an abandonment, a group is audited again whenever its slot 0 moves to a node that has not audited it,
and the status is a `warning` meanwhile. The index has one new key, and the heartbeat and the status have two new fields.
