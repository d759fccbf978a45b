# `aws s3 sync` misses a change during a slow PUT

**Found by** the independent check of 0.6.0's clients, on real processes.

**Symptom.** At a limit of 15 units/s, a file of 6 MiB was replaced by one of the same size 2.5 s after its PUT had begun. Every later sync
succeeded, and the bucket kept the old content.

**Cause.** The CLI skips a file of the same size unless it is newer than its object, and a PUT has the date of its commit. Amazon documents
the date of the start for [multipart uploads](526-date-of-a-multipart-object.md); no such statement was found for a PUT.

**The attempt.** With the date of the request's start, the file is newer. But the same rule then fails between buckets: a copy of the old
object that is made during the PUT is newer than the new object, so no later sync replaces it. The simulator showed both. The first case
needs a date before the change, and the second one a date after the copy, so no date serves both. Multipart objects have the second fault,
as in Amazon S3.

The date of the start also needs another lookup before the commit. Two overlapping PUTs that start in one second and end far apart would
otherwise share a date, and `If-Modified-Since` would take one for the other.

**Open.** The attempt was undone: it trades a case in which the source changes while it is read for one in which no client errs.

**Tests.** `KnownIssueS3Api.AFileThatChanges*` is expected to fail, and passed with the attempt.
`ReadConditionTest.ASlowPutIsNewerThanACopyOfItsPredecessor` failed with it.
