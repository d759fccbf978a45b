# Lost objects stopped the repair and the drain of their group

## Problem
The independent check of 0.5.0's register destroyed 4,200 stripes of one group. Four single disk replacements then destroyed all
50 objects that had been written since. In a second case, one lost object kept a healthy node from ever being drained.

## Cause
A member lists 4,096 missing keys, and read on only when half of them were gone. Lost keys never went. The planner moved slots
only in groups without a backfill, and a backfill ended only when its member was complete.

## Fix
Repair takes a key off the list when every live disk that could have a shard has answered, too few have one, and a quorum has the
same version. A suspect shard is no answer. While unlisted keys wait, keys that fail for any other reason leave the list too. A new
inventory lists them all again after a change of a node or of the group, and otherwise after nine times the last pass, at most 10 minutes.
That bounds the memory, and ends the retries of every lost key four times a second.

A member that lacks only lost shards says so. Its group can then be drained, and the backfill of a draining source ends if
that source is up and has answered. The backfill of a dead source stays, because its return could revive the object. The group
stays incomplete in the status.

Counting such a member as complete lost: the status would be healthy beside an unreadable object. An unbounded set of lost keys lost for its memory.

## Cost
A deleted lost object leaves the status with the next pass. Each pass scans the member's records of that group.

## Tests
`LostObjectTest.ManyLostObjectsStopNeitherTheRepairOfOtherKeysNorADrain` and `DrainsMembersWithAndWithoutAShardOfALostObject`
fail without the fix.
