# A part was accepted after its upload was closed

**Found by** the independent check of 5ebfb53, by reading the code.

**Symptom.** An UploadPart whose body ended after the upload's abort or completion got 200, and the part was in no object.

**Cause.** `store_part` read the upload only before the body. ListParts and CompleteMultipartUpload had the same shape: they read the
upload, and then trusted a listing that could lack collected parts or have a late one. A repeated completion then got `InvalidPart`.

**Fix.** `store_part` reads the upload's key again before the commit, so a late body is freed at once, and after the commit, which
decides the response. It never deletes a committed part, because a completion may have listed it: it hands the upload to the collector,
and answers 200 if the manifest has this attempt. ListParts, and a completion that would refuse a part, read the key again too.

**What failed.** The first fix asked for the collection that follows an abort, a minute later. The independent check of that fix overwrote the completed
object within that minute, and its running downloads were cut. The part now waits for the ordinary sweeps, so two tests of the first fix allow
three sweep intervals for its deletion instead of 3 minutes. `ALatePartLeavesTheReplacedObjectToItsDownloads` shows the regression.

The next independent check judged one of those two tests too weak: an aborted upload has no downloads, and its parts are promised to go after a minute. On real
processes they stayed. That test allows 3 minutes again, and failed until an abort marked its tombstone, and a late part that finds the mark asked for the early collection.

**Limit.** Parts and completions are not ordered by one key, since the parts of an upload would then conflict with each other. A part
that ends between a completion's listing and the closing of the upload gets 200, and the object has the ETags that the completion named.
[1323](1323-a-part-and-a-completion-both-succeed.md) orders those that replace another.

**Cost.** Two more lookups per part, and one per ListParts, free for the tenant. No format or message changes.

**Tests.** `DelayedUploadRequestTest.*`. On real processes, parts of 5 bytes and 12 MiB whose last byte followed an abort or a completion got
200 before the fix. They now get `NoSuchUpload`, and the completed object is unchanged.
