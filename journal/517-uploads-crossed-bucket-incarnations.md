# Uploads and DeleteBucket reached a later bucket with the same name

**Found by** the independent checks of 0.5.0's S3 clients and API, on real processes.

**How it showed.** A DeleteBucket that was still aborting 1,100 uploads also aborted one of the re-created bucket, which
meanwhile listed the old ones. A stale DeleteBucket deleted the re-created bucket. An upload that was created during a
DeleteBucket outlived it, and accepted parts.

**Cause.** All three knew their bucket only by its name.

**Fix.** An upload is aborted for a deleted bucket only if it was listed before the name was seen unused. CreateBucket aborts
all such uploads before its commit. CreateMultipartUpload checks the bucket again after its commit, and every request on an
upload checks it first. DeleteBucket keeps the creation time that it saw first.

The other option was to store the creation time in each upload. Existing uploads have none, a gateway of 0.5.0 could not read
new ones, and a listing with a delimiter does not see the uploads behind a common prefix.

**Cost.** Creating a bucket costs a listing, and waits for the aborts that a DeleteBucket has left. A listing needs every
group, so the first version of the fix created no bucket while one of two cells was down. During such an outage, a name without
a tombstone now skips it.

**Tests.** The three of `BucketIncarnationTest`, which failed without the fix, stall each request at every store operation.
