# A node exited if its volume was full at its start

## Problem
The independent check of 0.5.0's disks filled a node's volume and restarted the node. It exited, because RocksDB writes when it opens. A
running node already waited for space, but a started one needed a supervisor that never gives up.

## Fix
The first opening takes the path of every later one: while it fails for lack of space, the process stays up, logs the cause, is not ready, and
tries again each second. The node counts as down until then. A file that holds space for the start lost: whatever fills the volume takes
that space too, as soon as the file is deleted.

## Tests
`StorageReopenerTest.StartOnAFullVolumeWaitsForSpace`, and `test_a_node_starts_on_a_full_volume` on ext4, which failed before the fix.
