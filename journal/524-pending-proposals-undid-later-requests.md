# A dead gateway's proposal undid a later copy or bucket

**Found by** the second independent check of 0.5.0's clients: the copy on real processes, the bucket by reading the code.

**How it showed.** After a gateway's crash, a copy onto itself got 200, and the object had the metadata of an older, interrupted
copy. Likewise a bucket vanished at its first PUT, although CreateBucket or CreateMultipartUpload had succeeded after an
interrupted DeleteBucket.

**Cause.** A conditional write finishes the proposal that it finds, however old. The copy took every conflict for a concurrent
write that had replaced it. The two creations did not write the bucket's key, so they left the deletion pending.

**Fix.** The copy starts again on the newer version. The creations wait a second if the bucket is marked, and then remove the
mark, which decides the deletion. Removing it at once would make a DeleteBucket fail beside a stream of new uploads.

**Cost.** A copy onto itself that loses 64 times gets 503.

**Tests.** `ACopyOntoItselfTakesEffect` and `ADeleteBucketUndoesNoLaterCreation` in `PendingProposalTest`, which interrupt the
request at every point in time. Both failed without the fix.
