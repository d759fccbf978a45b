# Undeclared mount points were formatted (volumes-12)

**Found by** the independent check of the volumes. A node with a declared new index and no mounted disk wrote its shards into the mount points, and later refused its real volumes.

## Cause
A new index does not know which disks were used. The node demanded a disk's declaration only if another disk had a log.

## Fix
If the index is declared as a replacement, every empty disk with a `path` of its own needs its declaration, as the manual said. A disk in a subdirectory of the index is on the declared volume, and needs none.
The simulated cluster and the local one relied on the bug for their emptied nodes, and now declare each volume.

## What remains
A disk that is failed or detached while the index is rebuilt gets no binding. If its mount is missing at a later start, the node formats the mount point. Its old shards are rebuilt or can be imported, so no data is lost.
Refusing every unbound empty disk would also refuse a node that crashed while it formatted its disks. The index would have to store which disks await their first volume.

## Cost
An operator who replaces a whole node with separate disks must declare each of them.

## Test
`DiskVolumeTest.ADeclaredIndexWithoutAnyMountIsRefusedAndKeepsItsShardsOnceTheyReturn`.
