# The date of a deleted object validated its successor

**Found by** the independent checks of 0.5.0's API and of the S3 fixes.

**How it showed.** `If-Modified-Since` with a deleted object's date got 304 for the next object of the key, if that came through a
gateway whose clock was behind, or from an upload that was created in the same second.

**Cause.** A tombstone had no date, so [the latest date of a key](529-old-date-validated-a-new-object.md) ended at each delete.

**Fix.** The tombstone's metadata has that date. It lasts at least `write_timeout`, which by default exceeds the clock difference that
signatures allow.

**A wrong guess.** A completion then took the current time, which was the deleted object's second again. An existing test caught it.
It now keeps the upload's creation time in that case.

**Cost.** About 50 bytes in each object's tombstone.

**Tests.** `ReadConditionTest.TheDateOfADeletedObject*` and `.ADeletedObjectFromTheSecond*`, which failed without the fix.
