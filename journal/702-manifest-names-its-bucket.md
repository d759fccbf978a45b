# A manifest reached the next bucket of its name

**Found by** the independent check of the second S3 fixes; [611](611-old-gateway-deleted-bucket-with-pending-manifest.md) has the symptom and the cause.

**Fix.** A multipart object has its bucket's creation time in a stored field, so it is recognized as an orphan like any other.

**Cost.** A read of a multipart object also looks up its bucket. A gateway of 0.5.0 sends the field as a header.

**Test.** `DelayedCompletionTest.ABucketThatAnEarlierVersionDeleted*`, which failed without the fix.
