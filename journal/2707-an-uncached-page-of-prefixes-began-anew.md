# An uncached page of common prefixes began anew after each miss (cold-delimiter-listing)

**Found by** the independent check of a client's record, as a regression of 0a41c211. After a reboot of the nodes, a listing of 1,000 common prefixes with long keys took 2.3-4.9 s, and four of six concurrent ones got `SlowDown`.

## Cause
A node prefetched only up to the next common prefix, and then listed the page from its start. So its reads grew with the square of the prefixes. It also read a whole page of keys for each miss.

## Fix
The prefetch lists on from each miss to find the next one, and the page is read once at the end. It reads the keys on a worker only if they are not cached.

| Option | Why not |
|---|---|
| Keep the partial page | The reply names the abstaining groups at its end, which may differ from those of its first part. |
| Prefetch the first key of each prefix | The page also needs the next keys if that one is deleted, or is another member's to report. |

## Result
On real processes with modeled disks and a loaded machine, in the second and slower uncached round of the check's script:

| Version | Runs | Time of a page | Refused, of six |
|---|---|---|---|
| 0.7.0 | 1 | 0.4 s | 0 |
| Before | 1 | 3.0 s | 4 |
| With the walk alone | 1 | 1.4 s | 2 |
| With both changes | 2 | 1.1 s | 1 |

So the script still fails. Each miss still takes a round trip to a worker, and the page is read twice (`KnownIssueEventLoopWork.AnUncachedListing*`). 0.7.0 blocked its event loop instead.

## Test
`EventLoopWorkTest.AnUncachedListingOfPrefixes*` allows ten times the reads of a cached page. Without the fix, it takes 30 times as many.
