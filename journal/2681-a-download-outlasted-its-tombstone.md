# The purge of a tombstone cut a download

**Found by** the independent check of 0.7.0's clients (clients-6). With a `write_timeout` of 10 s, the slow GET of a deleted single-part object ended with half of its bytes.

**Cause.** Without its tombstone, the deleted version passes for a write that has expired. `DirtyKeyChecker` erased the head's shards of such a write, and `TailStripeCollector` its other stripes, whatever their pins.

**A wrong guess.** My first test passed without a fix, and so did the check's own on real processes. The sweep now skips shards whose erasure is scheduled, and a pinned erasure stays scheduled. A restart forgets it, so the test restarts the nodes one by one.

**Fix.** Both honor the pin of an expired version too. That alone failed `TailStripesOfAnAbandonedWriteAreCollected`, because an open writer pins its head as well. A writer now stops pinning once
its gateway's map has `min_write_epoch` past its version.

**Cost.** None measured. A reader keeps a deleted object's space for as long as it is open, as it already did for a replaced one.

**Tests.** `SpreadObjectTest.ADeletedVersionStaysForItsReaderAfterThePurgeOfItsTombstone` read no stripe without the fix. `test_a_download_outlasts_the_tombstone_of_its_object` has real processes.
