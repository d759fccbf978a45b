# The value log misjudged its segment files

## Problem
Entry [101](101-storage-assumptions.md) had left the first of these as improbable. The independent checks of 0.5.0's disks and lifecycle
showed both on real processes.
- After `cp -a --sparse=always` of a stopped cluster, 8 of 8 objects of zeros were lost.
- After its active segment was deleted, a node rebuilt the shards into the deleted file, again after each scrub, and reported them as
  restored. Two further losses made 35 of 200 objects unreadable.

## Cause
A segment without data blocks counted as empty and was removed. That was safe only while each shard had its trailer in the segment.
And appends used an open descriptor, while reads opened the file by name.

## Fix
A segment is removed only if its [summary](533-values-missing-at-start.md) counts no value, and it has no data block. The count falls only
with the commit of an erasure. Before each append, the log checks that the segment's name still leads to its open file at its full
length, and otherwise starts a new one. Checking `st_nlink` would have missed a rename.

## Cost
One `fstatat` per large value.

## Tests
`DamagedStoreTest.KeepsValuesOfZerosThatASparseCopyTurnedIntoHoles` and `AppendsNothingToASegmentThatWasDeletedOrRenamed` fail without the fix.
