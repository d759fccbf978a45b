# A paused PUT erased an object of the next bucket

**Found by** the independent check of the S3 fixes, on real processes.

**How it showed.** A gateway paused just before a PUT's commit. The empty bucket was deleted and created again, and a multipart
upload or an exclusive PUT wrote the key. Once the gateway resumed, the key was missing: 24 of 126 times.

**Cause.** The plain write outranks the later conditional one. It names the old bucket, so [the next read deleted it](523-object-outlived-its-bucket.md).

**Fix.** The members [refuse that commit](586-interrupted-writes-again.md) until its writer repeats it, and the writer now
checks its bucket first. A commit that arrives during the conditional write is not refused, so that write reads its key before
its acknowledgement. I first left that case open; a sweep over the commit's arrival time lost the object in the simulator.

| Option | Why it lost |
|---|---|
| The bucket's identity in the key | A gateway of 0.5.0 would not find the objects. |
| A conditional write that ranks above the claims | A running plain write would be acknowledged below an exclusive creation. |

**Cost.** In a bucket that has had a predecessor, an exclusive PUT or the completion of a new key makes one more lookup, and gets
503 if a delete comes before it.

**What remains.** That lookup asks a quorum, so it can miss a commit that has reached only 3 or 4 members first. 500 arrival
times in the simulator did not show it.

**Tests.** `BucketIncarnationTest.AStalledPutErasesNoObjectOfALaterBucket` and `PausedPutTest.AWriteThatItReplaces...`, whose
histories lost the object without the fix, and `PausedPutTest.DoesNotReplace...` on the real protocol.
