# A HEAD with partNumber paid for a stripe

**Found by** the second independent check of 0.5.0's clients, on real processes.

**How it showed.** A tenant with a reservation of 30 got 26 such HEADs in 10 s.

**Cause and fix.** It selected the object's whole range, whose first stripe is read at once. For an object without parts it now
selects none.

**Test.** `ClientExpectationTest.AHeadOfPartOneReadsNoData`, which failed without the fix.
