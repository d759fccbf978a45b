# The date of a replaced object validated its successor

**Found by** the independent check of 0.5.0's API, on real processes.

**How it showed.** After a PUT through a gateway whose clock was a minute behind, `If-Modified-Since` with the old object's date
got 304, and `If-Unmodified-Since` got a range of the new one.

**Cause.** The conditions assumed that a key's dates never decrease.

**Fix.** An object whose date is before a predecessor's also stores the latest of those. Up to that date, only its own counts as
unmodified. Adding a second to the previous date was rejected on paper: a key with many writes a second would run away from
the clock.

**Limit.** A tombstone has no date, so a delete between the two writes hides the earlier one.

**Test.** `ReadConditionTest.TheDateOfAReplacedVersionFailsAlthoughTheClockWasAhead`, which failed without the fix.
