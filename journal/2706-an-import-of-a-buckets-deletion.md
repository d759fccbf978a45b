# A write in CreateBucket does not make a bucket's deletion importable (J13)

After a rollback, an import does not repeat the deletion of an empty bucket. The first attempt ([2517](2517-four-attempts-that-failed.md)) deleted a bucket that the tenant had created again, because that request wrote nothing.
The independent check ([2663](2663-the-check-of-the-proofs.md)) named a write in CreateBucket as untried.

## The attempt (59e4a781, reverted)
CreateBucket rewrote the record of an existing bucket, which then outranked the old tombstone. The import listed the bucket, and committed the tombstone if it was empty.
`KnownIssueImport.RepeatsTheDeletion*` and `AbandonedBucketTest.AnImportDeletesNoBucket*` both passed.

But it lost acknowledged data. A gateway with a lease on the bucket acknowledged a PUT between the listing and the end of that lease, and the bucket was then gone.
`BucketImportTest.*` is new, and showed that for four of its six delays.

## What a safe version needs
- The deletion mark and the wait of DeleteBucket. The mark is content with shards, and an import only commits records and copies the shards that its volume has.
- A check for open uploads and configurations since the rollback, whose requests do not write the bucket's record either.
- Care with orphans. By reading, the rewritten record looks like one that follows a mark, which counts as proof that the bucket was empty.

The present error leaves an empty bucket that the tenant can delete again, so it stays.
