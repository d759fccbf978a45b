# A group that had lost seven members stopped every listing for good

**Found by** the work on salvage ([212](212-losses-and-leaks-in-the-limits.md)).

**Cause.** A listing needs five members of every group, and a group with fewer than three survivors never has them again.

**Fix.** Once the operator has drained those seven, listings [omit the group](../docs/protocol.md#listings). The leader decides that, because the map does not
tell a lost node from one that was cut off during a planned drain. Nothing is erased, so the keys are listed again if the members do return.

| Option | Why it lost |
|---|---|
| Restore the group from two survivors | Reads could return overwritten or deleted values. |
| List the survivors' records | The same, and nobody could delete those keys or their buckets. |
| Take emptied disks as evidence without a drain | Their volumes may return. The expected failure had assumed that, and its successor drains them too. |

**Cost.** In that state a listing needs a leading controller, and three attempts per page. The group's own keys still get 503, and its drains do not end.

**Tests.** `LostGroupTest`, of which the first two failed before.
