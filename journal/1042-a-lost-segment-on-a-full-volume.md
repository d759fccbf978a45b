# A lost segment file was ignored on a nearly full volume

**Found by** an independent check of the detection of lost segment files.

**How it showed.** Below 64 MiB of free space, a node neither logged the loss nor reopened its store, so nothing counted the lost shards.

**Cause.** The reopening waited for the space that one after a failed write waits for. That wait avoids a loop of failing writes, and meanwhile the node
reports its disks as failed. Neither applies to a lost file.

**Fix.** The node reopens at once. If the store cannot open for lack of space, the node logs that, is down, and retries.

**Test.** `StorageReopenerTest.ReopensAfterTheLossOfAFileWithLittleFreeSpace`, which failed before.
