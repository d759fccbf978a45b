# The campaign after the deadlines

The aim is at most 5 broken seeds of 1,000. **309 break.** Simulator, the code of baf950d, seeds that no change was tuned on:

```sh
build/bin/qos_campaign --first-seed 30001 --count 1000
```

| Promise | Seeds that exercise it | Broken | By under 2%; 2-10%; more | Version 0.4.0, 992 other seeds ([241](241-campaign-of-both-designs.md)) |
|---|---|---|---|---|
| Any | 1,000 | 309 | | 384 |
| `reservation` | 969 | 213 | 41; 56; 116 | 256 |
| `degraded` | 256 | 78 | 12; 13; 53 | 113 |
| `weight` | 215 | 59 | 6; 7; 46 | 82 |
| `overload` | 135 | 19 | 1; 9; 9 | 16 |
| `repair_floor` | 422 | 12 | 2; 3; 7 | 22 |
| `isolation` | 77 | 4 | 0; 0; 4 | 5 |
| `limit` | 654 | 1 | 0; 1; 0 | 1 |
| `answered`; `saved` | 1,000; 970 | 0 | | 1; 0 |

**The two columns do not isolate the scheduler.** The checkers and the saturating load changed as well ([400](400-deadlines-of-the-reserved-rate.md),
[423](423-checkers-against-the-promises.md), [490](490-review-of-checkers-and-tests.md)). On seeds 1-200, two such changes mended 13 of 72 broken seeds. At that proportion they
explain most of the fall from 39% to 31%.

Two samples on the way gave 25% (seeds 401-520) and then 39% (601-720, on later code). A hundred
seeds are too few to judge a change by.

## What is known of the failures

`docs/developers/scheduling.md` lists the causes that were traced, all on other seeds. Of these 1,000 I read only the one that breaks `limit`. In
seed 30451 a limit is lowered to an eighth, 0.76 s into the window, and the tenant completes 2.7% more than the two limits in
proportion allow. That is the case which [420](420-limit-through-changes-and-stalls.md) leaves open.

The large margins are not rounding: in only 38 of the 213 seeds does the worst tenant lack at most one stripe.

## What to try next

Each traced cause is worth a few percent of the seeds, so further single fixes will not reach the aim. Most causes involve
tenants whose reservation is a few requests per window. Nothing here has tested whether an ideal central scheduler, with the
same disks and requests, keeps these promises. That would separate the scheduler's faults from the generator's, and should come first.
