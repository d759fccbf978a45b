# First lifecycle passes started late (s3-11, s3-12)

**Found by** the independent check of tags and expiry. The manual says that the first pass starts at once.

**s3-11.** Eight clients stored the same rules at once, and no pass began for 30 minutes. The runner remembered the version of the request that *finished* last, which may be a superseded one. It now keeps the highest.

**s3-12.** One task per tenant ran each bucket's pass to its end. A task per bucket would have let a tenant with thousands of buckets start thousands of listings. So the passes take turns of one page.

That was not enough: the case still failed, because one page is 1,000 deletes, which take a minute at its limit. Turns of one batch would either list each page 60 times, or keep a page in memory for every bucket.
So a pass leaves a page early only while new rules wait, and continues from the first key that it has not deleted.

**Tests.** `LifecycleTest.StartsAPassAfterConcurrentWritesOfTheRules` and `APassStartsBesideThatOfAnotherBucket`.
