# An abort's tombstone could rank below the manifest

**Found by** reading the code for [900](900-completion-applied-twice-after-its-history.md). I reproduced it only on the store in memory.

**How it showed.** An abort got 204, and the delayed manifest then applied.

**Cause.** An abort stops the attempts on a missing key with a conditional tombstone. The position of a write of a key without a record comes from
the gateway's `tombstone_epoch`. With an older map than the completion's, the tombstone ranks lower, and counts as the same base.

**Fix.** The abort gets 503 in that case. It succeeds once its gateway has the map.

**Test.** `DelayedCompletionTest.AnAbortWhoseTombstone*`, which failed without the fix.
