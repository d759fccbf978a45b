# A write that had been read got NoSuchBucket

**Found by** the independent check of 0.6.0's clients, on real processes.

**How it showed.** A gateway paused after a conditional PUT's commit. A client read the object through another one, and deleted it and the bucket. The PUT then got 404,
which promises that it had no effect, in 68 of 68 cases.

**Cause.** The check of the bucket after the commit took a missing bucket as proof that DeleteBucket had come first.

**Fix.** A conditional write then gets 503, as a delete does. So does a plain write, unless its record is still the key's current one. 200 would be wrong: another write that
lost against DeleteBucket may have replaced the record. Testing the record is not enough for a conditional write, because a GET can see it between DeleteBucket's listing and its tombstone.

**Cost.** A conditional write whose commit loses against DeleteBucket gets its 404 only from a retry.

**Test.** `BucketIncarnationTest.AWriteThatWasReadDoesNotGetNoSuchBucket` failed without the fix.
