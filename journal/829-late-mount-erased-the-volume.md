# A node that started before its mount erased the volume

## How it showed
The independent check of the operator's tools started nine nodes on empty mount points, and then mounted their volumes. Each node
was refused and exited, as documented. On its way out it deleted every table of the volume: 0 of 24 objects were left. 0.5.0 does the
same. Following the message "Mount its volume" while systemd restarts the node could trigger it too.

## Cause
The node had created an empty store under the mount point. When RocksDB closes, it lists its directory by path and deletes the tables
that its MANIFEST does not name. By then the path meant the volume. The list of erasures in this journal covered only tierq's own code.

## Fix
The node opens the directory once, and gives RocksDB the path of that descriptor in `/proc/self/fd`. Every later listing, creation and
deletion stays in that directory. Messages get the configured path back. Not creating a store before the node is admitted would have
left the same loss for a mount or a rename at any later time.

RocksDB's lock recognizes a second user in the same process by the path, so the directory is now locked with `flock` too.

## Test
`RocksStorageTest.LeavesAStoreThatAppearsAtItsPathUntouched` fails without the fix. The check's script now reads 24 of 24 objects.
