# A gateway of 0.5.0 deleted a bucket whose manifest was pending

**Found by** the independent check of the second S3 fixes, in a rolling upgrade of real processes. Fixed in [702](702-manifest-names-its-bucket.md).

**How it showed.** A new gateway died during a completion, and an old one deleted the bucket, which was still empty. In the next
bucket of that name, a PUT with `If-None-Match: *` got 412, and GET returned the deleted bucket's upload: in 12 of 178 and 22 of
242 buckets, and in none of 286 with new gateways alone.

**Cause.** DeleteBucket of 0.5.0 deletes the keys of uploads without decoding them, so
[their format version](606-old-gateway-aborted-pending-completion.md) does not stop it. The next conditional write commits the
manifest's proposal. A manifest has no creation time of its bucket, so it is not recognized as an orphan.

**Suggested fix, untested.** Store the bucket's creation time in multipart objects too.

**Test.** `KnownIssueS3Completion.ABucketThatAnEarlierVersionDeleted*`, which is expected to fail. A delayed commit stands for the proposal.
