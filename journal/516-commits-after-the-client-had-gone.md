# Commits began after their client had gone

**Found by** the independent check of 0.5.0's S3 clients, on real processes. The other paths were found by reading the code.

**How it showed.** A gateway paused for a second. The client closed the connection, repeated its DeleteObjects or DeleteBucket
elsewhere, and wrote again. The resumed gateway deleted the new objects, or the new bucket.

**Cause.** A commit defers the cancellation of its connection, and nothing checked for a deferred one before the next commit.
Concurrent deletes overlap, as do the requests of a native connection. An S3 request's first commit even ended its cancellation
for good: a DeleteBucket went on after its mark, a PUT after it had removed such a mark, and an UploadPart made its stale
attempt the current one.

**Fix.** The object service checks the connection directly before each commit, for both protocols. An S3 request continues
without its client only for the steps that follow from a commit: the second check of the bucket, the manifest of a stored
completion, and the aborts in a deleted bucket.

**Cost.** None measured. A commit that has begun can still apply late, as an unanswered write may.

**Tests.** `ClosedClientTest` and `ClosedConnectionTest`. All five failed without the fix.
