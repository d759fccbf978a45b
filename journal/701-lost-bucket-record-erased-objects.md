# CreateBucket erased the objects of a bucket whose record was lost

**Found by** the independent checks of the S3 fixes, by reading the code. I reproduced it on the store in memory.

**How it showed.** A bucket's record was gone without a tombstone, as after the loss of its group. CreateBucket then deleted all its
objects and aborted its uploads. Before that, the collector deleted the object under an unfinished completion, and a PUT in progress
deleted its own version, which had replaced an acknowledged one.

**Cause.** All took a missing bucket, or one with another creation time, for proof of a deletion.

**Fix.** Each needs [evidence](../docs/developers/s3-format.md#buckets): the tombstone, a bucket's record that follows it, or a new `d` key that DeleteBucket
writes after the deletion. Without it, the objects and uploads belong to the next bucket of the name. The `d` key also
tells the collector where to look, so an orphan no longer keeps its space until the name is used again.

| Option | Why it lost |
|---|---|
| The new bucket takes the creation time of a listed object | That object may be an orphan, and no listing works while a group is down. |
| The `d` key before the deletion | A write can still cancel the deletion, and the key would then be false evidence. |

My first collector trusted the `d` key alone, and erased the new objects of a bucket whose tombstone was lost.

**What remains.** Without the `d` key, as after a DeleteBucket of 0.5.0 or a crash directly after the deletion, an orphan or an
unaborted upload appears in a bucket that is created after the tombstone is erased.

**Cost,** counted from the code. DeleteBucket makes one more empty write, CreateBucket a lookup and perhaps a delete, and a sweep one more listing. Reading
an object of a restored bucket costs one more lookup.

**Tests.** The four of `LostBucketRecordTest` and `OrphanedObjectTest.IsCollected*`, which failed without the fix.
