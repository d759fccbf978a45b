# Open: a group that has lost seven members stops every listing for good

**Found by** the work on salvage ([212](212-losses-and-leaks-in-the-limits.md)).

**Cause.** A listing needs five members of every group, and a group with fewer than three survivors never has them again.

**The attempt,** 4d55919. Once the operator had drained those seven, listings omitted the group. The leader decided that, because the map does not
tell a lost node from one that was cut off during a planned drain. I reasoned that nothing is erased, so the keys would be listed again if the members returned.

**Why it was undone.** Its independent check lost objects on real processes. DeleteBucket took such a listing for proof that the bucket was empty, and its
objects were gone when the nodes returned intact. That is worse than the 503. A further attempt must mark incomplete pages, and every caller that deletes on the
evidence of a listing must refuse them.

| Option | Why it lost |
|---|---|
| Restore the group from two survivors | Reads could return overwritten or deleted values. |
| List the survivors' records | The same, and nobody could delete those keys or their buckets. |
| Take emptied disks as evidence without a drain | Their volumes may return. |

**Test.** `KnownIssueSalvage.ListingsResume*` is expected to fail.
