# A completion that applied gets 503 in a re-created bucket

**Found by** the independent check of the second S3 fixes, with real processes. Fixed in [703](703-client-delete-taken-for-an-orphan.md).

**How it showed.** A consumer deleted each object as soon as it appeared. In a bucket whose name had been used before, 8 of 150
completions got 503, and with boto3's retries 8 of 150 ended with `NoSuchUpload`. In a bucket with a new name, none of 150 did.

**Cause.** `check_created_object` attributes any missing key to the deletion of an orphan, and does so for the bucket's whole life.

**Suggested fix, untested.** Skip the check once the bucket's `first_own_epoch` is settled, or fail only if the tombstone is that
of an orphan's deletion.

**Test.** `KnownIssueS3Completion.SucceedsInARecreatedBucket*`, which is expected to fail.
