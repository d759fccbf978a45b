# Postponed keys waited for nine times the whole repair

## Problem
The independent check of the health fixes cut two nodes off for 3 s during a large repair. The repair then stopped with 828 and 1,158 of 6,000
shards missing on one node, and was still idle after 201 s. In another case the status stayed `critical` for 104 s after three lost objects were deleted.

## Cause
[Postponed keys](548-lost-objects-stop-repair.md) waited for nine times the time since the first postponement. That included the repair of all other
keys, which the next pass does not repeat. Keys that had only met an unresponsive peer waited as long as lost ones.

## Fix
The pause counts only the scans and the examination of keys with a shortage. If a pass postponed a key for an error, the next one starts 1 s after
the list is empty. That pause doubles with each such pass in a row, up to the former one, so a lasting error causes no continuous scans.

Never postponing a key for an error lost: 4,096 keys with a lasting error would again hold up all others.

## What failed
The first tests passed without the fix. Their repairs were too short, and a second empty node that still reached its sources supplied the sixth shard.

## Cost
After the deletion of many lost objects, the status still waits for nine times their examination, at most 10 minutes.

## Tests
`FailedKeyTest.RepairResumesAfterAShortPartition` and `LostObjectTest.GroupBecomesWholeSoonAfterADeletionThatFollowsALongRepair` fail without the fix.
On real processes the repair was idle for 6 s, and the status was healthy 2 s after the deletion (one run each).
