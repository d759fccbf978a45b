# No rack was named just after the loss of a substitute (J42)

**Found by** reading, in [1672](1672-merges-of-a-nodes-own-groups.md). [2021](2021-domains-that-the-status-did-not-name.md) made every open merge request count, but had no test, and left a gap.

## Cause
The voters name the affected slots only once they have the map with the loss. Between that epoch and their next reports, the status had the node as down, and no rack as unprotected.

## Fix
The status names every rack until all nodes that are up have reported with the last change of any node. It already says "catching up" meanwhile.
Voters could report whether they have any mark, which would spare a quiet cluster the warning. That needs a field, and under load there always is one.

**Cost.** Protected racks are named for about a heartbeat after each change of a node.

**Test.** `DiskProtectionTest.StatusNamesEveryRack*` compares the status with the disks every millisecond, and fails without the fix.
