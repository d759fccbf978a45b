# A copy onto itself undid a delete

**Found by** the independent check of 0.6.0's clients, on real processes.

**Symptom.** A copy onto itself with `If-None-Match: *` overlapped a PUT and a DELETE of its key. It got 200, and a GET returned the
deleted content, for 66 and 71 of 200 keys.

**Cause.** The precondition found the key missing, and the read of the source then found the PUT's object. The write kept the first
expectation, which held again after the DELETE.

**Fix.** A source with another version than the one on which the preconditions held is a conflict: 412, 404 or 409, as for any
conditional write. It costs nothing otherwise.

**Test.** `WriteRaceTest.ASelfCopyWithIfNoneMatchDoesNotUndoADelete`, which failed without the fix.
