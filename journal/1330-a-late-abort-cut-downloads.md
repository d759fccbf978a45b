# An abort that came too late cut downloads short

**Found by** the independent check of 0.6.0's clients, on real processes.

**How it showed.** An abort raced a completion and got 404. The object was then replaced during a slow GET, which was closed after a minute, in 10 of 10 runs.
The manual promises 30 minutes.

**Cause.** The abort called `schedule_upload` whatever its outcome. That collection deletes unreferenced parts after a minute, and cannot tell a replaced object from a deleted one.

**The same mistake elsewhere.** [1200](1200-part-accepted-after-its-upload.md) had it, and only that caller was corrected then. The expiry of uploads had it twice: for an upload
with a completion in progress, and for one whose abort had a conflict. DeleteBucket aborts only the uploads of deleted buckets, and is right.

**Fix.** The early collection deletes parts only after an abort that succeeded, or a delete. For the expiry's other cases it finishes the completion, and leaves the parts to the sweeps.

**What failed.** The independent check of the first fix repeated an abort after a 503. The repetition lost against its own first attempt, and the parts stayed.
An abort that loses now reads from the tombstone whether another abort has won.

**Tests.** `CompletionTest.AnAbortThatLoses*` and `.ASweepDuringTheCompletion*` failed without the fix. The expiry's conflict has no test of its own.
