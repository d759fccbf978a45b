# Open issues of full volumes

**Found by** the independent check of ec89cae5, on real processes with no fault. None of these is fixed.

## Nodes that share a volume
Nine nodes filled one volume to 127 MiB free, and clients then deleted. In 4 of 4 runs, six to nine stores failed within 20 s, and reads got 503 in some. A restart did not help.
With 18 nodes, 236 MiB was too little. With 500 MiB more, nine nodes held.

Each node counts the whole reserve as its own. RocksDB also deletes the output of a postponed compaction only after a pause of a second, and each node's margin is a quarter of
what the others have left.

**Tried.** Truncating that output in `OnCompactionCompleted` freed it at once, but stores still failed in 2 of 2 runs, and the volume reached 0 MiB. It was dropped.
127 MiB is 14 MiB per node, which logs and new tables can take by themselves. A fix probably needs a reserve that grows with the number of nodes on the volume.

Since [1310](1310-closing-a-full-store-deadlocked.md), a failed store stops compacting. Stores still failed in 2 of 2 runs: one cluster recovered while idle, and the other did not.

`KnownIssueCompactionSpace.PostponedCompactionLeavesASharedVolumeItsSpace` shows only the retained output.

## Blob files of earlier versions
Nodes with 515 MiB of blob files of 0.3.0 and 250 MiB free were upgraded, and a third of the objects deleted. Seven of nine repeated a compaction each second until the run
ended after 2 minutes, and freed nothing. No store failed. A compaction moves the oldest quarter of the blob files, 370 MiB there, which `max_compaction_bytes` does not count.
No fix was tried. `KnownIssueCompactionSpace.BlobsOfEarlierVersionsMoveInStepsThatFit` shows it.

## A failed node with less than 32 MiB
It frees nothing while it is failed, and reopens only with 32 MiB, so the space must come from outside ([1301](1301-compactions-filled-a-full-volume.md)). No fix was tried.
