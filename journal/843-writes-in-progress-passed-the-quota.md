# Writes in progress passed the quota

## Problem
The independent check of 0.5.0's guards opened many PUTs below the quota, and finished them long after it was reached. All succeeded. Empty
objects were never refused.

## Cause
Only `create_object` checked the quota, and only for a size above 0.

## Fix
`QuotaGuard` is also asked at each stripe and before the commit, whatever the size. A write does not count until its head is committed, so
it is never refused for its own bytes, and the writes that commit within the lag of the reports can still pass the quota. The protocol's own
values stay exempt, so completions, aborts and deletes work.

## Tests
`QuotaTest.WritesInProgressAreRefusedOnceTheQuotaIsReached` and `QuotaTest.EmptyObjectIsRefusedAndExemptValueIsNot` fail without the fix.
