# The cache of CORS rules grew without a bound, and was scanned at each miss (access-14, limits-5, access-12)

**Found by** the independent checks of access control and of the limits. An idle gateway held 425 MiB of one tenant's decoded rules. With 10,000 buckets, each miss cost the thread 3 ms.
And a form that had expired an hour ago could use up a tenant's lookups, so that half of its public reads got `SlowDown`.

## Causes
One table served three purposes: the result during its lease of 250 ms, the count of recent lookups, and a minute's memory that a bucket is in use. So it kept whole results for a minute, and counted by scanning.
Only the tenant's next miss removed entries.

A request counted as trusted once its signature was right, before its policy or its key's scope was checked.

## Fix
Each purpose has its own table, and a timer removes each entry: the result and its count after the lease, and the name after a minute. No request visits another bucket's entry.
A request is trusted only if its form meets the policy and its key may use that bucket. Others still get their CORS fields, from the lookups for unsigned requests, so a page can read the policy's error.

## Tests
`BrowserTest.TheCacheReleasesABucketsRulesWhenTheirLeaseEnds` and `BrowserTest.ExpiredFormsAndKeysOfOtherBucketsDoNotBlockAPublicBucketInUse`. The time of a miss has no test of its own, since no scan is left to bound.
