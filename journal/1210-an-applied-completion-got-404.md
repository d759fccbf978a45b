# A completion got 404 although it had applied

**Found by** the independent check of 9c186ad3, on real processes.

**Symptom.** An upload's only completion, with `If-Match`, waited in a paused gateway. Elsewhere an abort got 404, a GET returned the new
object, and a PUT replaced it. The completion then got `NoSuchUpload`, in 14 of 60 trials.

**Cause.** The abort had finished the completion and closed the upload. `complete_upload` then accepted only the key's current object, or an
upload that it had closed itself. A retry that took over a completion had the same gap, and a bucket that was deleted meanwhile gave `NoSuchBucket`.

**Fix.** A request that has recorded an attempt in the upload's key, and has not reopened the upload since, reads the upload's tombstone before it answers 404.
It succeeds if that has the object's MD5, and gets 503 if it has expired. Any other request gets the same response as before.

**The first fix was too broad.** It also read the tombstone for a request that had only assembled the object, or found its completion in the
open upload. `fault_campaign --part outages` then reported an undone write in 24 of seeds 1-44. In seed 1, a client abandons a completion,
a PUT is acknowledged, and the client repeats the completion. The repetition gets 200, but the key keeps the PUT's value: the first request
can still close the upload as superseded by the PUT. The checker was right, because a repetition gets 200 only while the key has its object.
A recorded attempt shows that the key had the attempt's base during this request, so its manifest had not applied before.

**Limit.** A gateway of 0.5.0 writes no MD5 to the tombstone, so a completion whose upload it closes can still get 404:
`KnownIssueS3Completion.SucceedsIfAnEarlierVersionClosesItsUpload`.

**Cost.** One more lookup for a completion that loses to an abort. No format or message changes.

**Tests.** `CompletionTest.*AnAbortFinishes*` failed without the fix. On real processes, 0 of 60 trials now show the bug; in 23 the completion applied and got 200.
`CompletionTest.ARetryAfterALaterWrite*` fails with the first fix. Seeds 1-200 of `--part outages` pass.
