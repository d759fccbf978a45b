# Buckets without a lookup per request

## Problem
A request's price must depend on its operation and size alone, and a quorum read of the bucket would add a second lookup
to every request. But a PUT acknowledged into a bucket that another gateway has deleted is lost to its owner.

## Options
| Option | Result |
|---|---|
| A priced lookup per request | Doubles the price of a small GET. |
| A cache with an expiry, and nothing else | A PUT and a DeleteBucket can both succeed. `BucketRaceTest` fails when the wait below is removed. |
| An uncached lookup after each commit | Correct, at one more quorum read per PUT. |
| A 250 ms lease, checked after the commit, which DeleteBucket waits out before listing again | Chosen. |

A busy bucket costs each gateway about four unpriced lookups per second, and DeleteBucket takes 275 ms longer. A GET
looks at the bucket only to choose between NoSuchKey and NoSuchBucket.

Opening a key is free until a stripe is read. That made the bucket check free, but would have let conditional GETs that
end in 304 escape the limit, so they pay for a metadata operation explicitly.
