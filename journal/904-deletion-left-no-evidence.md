# A bucket's deletion left no evidence

**Found by** reading the code for [701](701-lost-bucket-record-erased-objects.md). I reproduced it on the store in memory.

**How it showed.** A gateway died directly after DeleteBucket's commit. Once the tombstone was erased, a new bucket of that name had the
old one's uploads and orphans.

**Cause.** The `d` key, the only lasting evidence of the deletion, was written after the commit.

**Fix.** It is written before. A write that cancels the deletion removes it, and so do a DeleteBucket that has a conflict and the collector.
`spec/bucket_deletion.pml` shows that they must see the bucket without a mark. It also shows that a stalled DeleteBucket would
overwrite the key of a later bucket unless it read its mark again after the start of that write.

**What remains.** The key of a cancelled deletion stays until a sweep if the first two removals both fail or miss it. If the bucket's group also loses
its records meanwhile, which takes more than two lost nodes, the bucket's objects count as orphans. DeleteBucket of 0.5.0 writes no key, and its result
cannot be told from a lost record: `KnownIssueOrphanedObject` shows it.

**Cost,** counted from the code. DeleteBucket makes one more lookup, and deletes nothing while the `d` key's group lacks a quorum.

**Tests.** `OrphanedObjectTest.*EndedAtTheCommit` failed without the fix. `BucketIncarnationTest.ACancelledDeletion*` guards the removal.
