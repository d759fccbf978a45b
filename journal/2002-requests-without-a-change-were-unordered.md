# Requests that changed nothing were acknowledged unordered

Cases s3-1 (loss) and s3-2 (wrong answer), and the first row of review-4. The independent check of the S3 service and the review found them on real processes.

**How it showed.** A gateway paused during a change of tags, or during a PUT with `If-None-Match`. The client left, and set the old tags again or deleted the missing key conditionally, through another gateway. That succeeded, and the paused write applied afterwards.

**Cause.** Both requests were answered after a read. The key kept its version, so the paused conditional write still had its base.

**Options.** A ballot without a commit would be cheaper than rewriting the object. It ends only lower ballots, though, and the paused gateway may not have begun one. Only a new version ends its write.

**Fix.** Tags are always written. A conditional delete of a missing key gets `NoSuchKey` if it names an ETag, as in Amazon S3, and otherwise writes a tombstone that is conditional on the missing key.

**The same mistake elsewhere.** I read the other handlers that answer with success. Plain deletes, configurations, copies and parts always write. An abort of a closed upload fails, and a repeated completion reports an earlier write.
CreateBucket of an existing bucket removes a deletion mark, and a DeleteBucket that has not marked yet waits for the leases, so it notices that its client has gone.

**Tests.** `RequestOrderTest.*` and `ConditionalDeleteTest.*`. `DeletesOnlyAMatchingObject` expected 204 for the second delete with `If-Match`, and now expects `NoSuchKey`.

**Cost.** Unchanged tags cost a read and a write of the object, as changed ones do, and need a commit quorum and space. A client that repeats a delete with `If-Match` gets 404.
