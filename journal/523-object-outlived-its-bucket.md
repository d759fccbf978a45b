# An object outlived its bucket

**Found by** the second independent checks of 0.5.0's core and of its clients, on real processes.

**How it showed.** A gateway died during a PUT's commit, and DeleteBucket succeeded elsewhere. The commit then arrived, or the
next conditional write of the key finished its proposal. A GET returned the object without its bucket, the next bucket of that
name listed it, and the first exclusive PUT there got 412.

**Cause.** Only the writing gateway removed such an object, and nothing tied it to its bucket.

**Fix.** An object holds its bucket's creation time, in the field for the upload id, which a gateway of 0.5.0 ignores without
parts. Every read and listing of a request checks it afterwards, deletes an orphan by a conditional write, and reads again.
A listing has no metadata for a common prefix, so it looks up those keys that are old enough to be orphans, in buckets that may
have had a predecessor. An exclusive PUT that loses to an orphan writes its stripes again.

An id in the object's key would need no deletion on reads, but a gateway of 0.5.0 would not find the objects of new buckets.

**Cost.** A GET or HEAD also needs its bucket: a free lookup unless the gateway's thread has seen it within 250 ms. CreateBucket
costs another listing. An orphan that no request finds keeps its space until its name is used again.

**Tests.** `OrphanedObjectTest` and `PendingProposalTest.AnExclusivePutDoesNotReachTheNextBucket`, which failed without the fix.
