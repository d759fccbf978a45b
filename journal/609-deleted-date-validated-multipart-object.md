# The date of a deleted object validated a multipart object

**Found by** the independent check of the S3 fixes, on real processes.

**How it showed.** A key was written, read and deleted during an upload. After the completion, `If-Modified-Since` with the old date got 304.

**Cause.** The object has the earlier date of its upload's creation, and a missing key does not show that it has had a later one.

**Fix.** A completion on a missing key stores its own time as the latest date of the key's earlier versions. Using that time as
the object's date would hide a changed file from `aws s3 sync` again.

**Limit.** An object that was written in the second of the upload's creation, and then deleted, has the same date. `KnownIssueS3` shows it.

**Test.** `ReadConditionTest.TheDateOfAnObjectThatWasDeletedDuringAnUploadFails`, which failed without the fix.
