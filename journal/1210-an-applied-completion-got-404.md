# A completion got 404 although it had applied

**Found by** the independent check of 9c186ad3, on real processes.

**Symptom.** An upload's only completion, with `If-Match`, waited in a paused gateway. Elsewhere an abort got 404, a GET returned the new
object, and a PUT replaced it. The completion then got `NoSuchUpload`, in 14 of 60 trials.

**Cause.** The abort had finished the completion and closed the upload. `complete_upload` then accepted only the key's current object, or an
upload that it had closed itself. A retry that took over a completion had the same gap, and a bucket that was deleted meanwhile gave `NoSuchBucket`.

**Fix.** A request that has assembled the object, or found its completion in the open upload, reads the upload's tombstone before it answers 404.
It succeeds if that has the object's MD5, and gets 503 if it has expired. A request that begins after the closing gets the same response as before.

**Limit.** A gateway of 0.5.0 writes no MD5 to the tombstone.

**Cost.** One more lookup for a completion that loses to an abort. No format or message changes.

**Tests.** `CompletionTest.*AnAbortFinishes*` failed without the fix. On real processes, 0 of 60 trials now show the bug; in 18 the completion applied and got 200.
