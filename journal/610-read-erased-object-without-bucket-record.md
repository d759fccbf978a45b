# A read erased an object whose bucket had no record

**Found by** the independent check of the S3 fixes, by reading the code.

**Cause.** A read or listing took an object without a bucket for [an orphan](523-object-outlived-its-bucket.md). The loss of one
bucket's record would have made readers erase all of its objects.

**Fix.** Such a request gets `NoSuchBucket`, and erases nothing. Only another bucket with the name makes an object an orphan, so
CreateBucket now lists them after its commit.

**What remains.** A CreateBucket for a name whose record was lost makes a new bucket, and the earlier objects are erased.

**Test.** `OrphanedObjectTest.AMissingBucketRecordErasesNoObject`, which failed without the fix.
