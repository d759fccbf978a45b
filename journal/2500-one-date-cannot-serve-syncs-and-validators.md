# One date cannot serve both syncs and validators (clients-1, J12)

**Found by** the independent check of S3 clients, and that of the fixes ([2441](2441-an-overtaken-put-got-a-later-date.md), [2451](2451-the-list-of-earlier-dates-was-incomplete.md)).
An overtaken PUT got a date after its file's change, so `aws s3 sync` kept the old content. Three overlapping PUTs could give two versions one date, and so a stale 304. Each repair of one fault had widened the other.

## What clients need
| | Client | It needs |
|---|---|---|
| A | A sync from files, which reads listings | A date no later than the start of the write |
| B | `If-Modified-Since`, `If-Unmodified-Since` and `If-Range` | A second that no earlier version has had |
| C | A sync between buckets (J12) | A date after that of every copy of the previous version |

**A and B exclude each other.** Let *n* PUTs start in one second, and end seconds apart. B needs *n* different seconds, and A allows only the present one and earlier ones.
The key may have had a version in each of those since its bucket was created. An object would then be older than its bucket, and a lifecycle rule would delete it early.

**A and C exclude each other.** Let a PUT start at time 0 and end at 10. At 5, its file changes, and another client downloads the previous version and uploads it to a second cluster, which dates it 5.
Both syncs compare the same field of the same listing. The first needs a value below 5, and the second one above 5. If the copy is in this cluster, it could be dated before 0 instead. But that breaks the promise that a copy has the date of its start,
and needs the start of every unfinished PUT, of which only its gateway knows. A is promised and C is not, so J12 stays open, as `KnownIssueObjectDate.*`.

## Options for A and B
| Option | Verdict |
|---|---|
| A list of earlier dates | Built and reverted (51a902f8): a write can replace a version that it never saw. |
| That list, with a gap in the claims' counters as the sign of an unseen version | Not built. The slow PUT's own first claim is such a gap, and a conditional write leaves none. |
| Keep the start, and let a possibly shared date validate nothing | Not built. `If-Unmodified-Since` with the object's own date would get 412 for good. |
| **Give A and B a field each** | A reads only listings, and B only `Last-Modified`. |

## The rule
`Last-Modified` is the start of the write, but after the second in which its predecessor was committed. Any version that the predecessor replaced unseen had a date up to that second, so no list is needed.
That is the first option of 2451, whose only fault was its effect on syncs. A listing always shows the start.

A delete can replace an unseen version too, which was found by reading. Its tombstone now has the second of the deletion.

## A regression of the first version (fixdata-1 to fixdata-3)
To keep the two dates equal in sequential use, the first version stored the start only for an overtaken write whose date was over a second later. The independent check of the fix showed that this second matters.
A PUT that began just after a slow predecessor was listed at the next second, and `aws s3 sync` missed a change in between, 10 of 10 times. The exception is gone, and with it the estimate of the predecessor's commit.
Before the finalization, the later date was used without the field. The rule of 0.7.0 now stays until then.

## Cost
- A listing and HEAD can show different seconds if the key was written or deleted during the write, or in the second before it. A condition with the listing's date counts the object as modified, which is the safe answer.
- Such a record grows by 45 bytes, and the tombstone of an object by 39, or by about 90 if the key had no object.
- The rule starts at the finalization, because a gateway of 0.7.0 would send the field to clients.

Two writes that start in one second and commit at the same time still share a date, like two PUTs of one second.

## Tests
`ReadConditionTest.AFileThatChanges*AfterOverlappingWrites`, `.TheDateOfAVersionThatAnEarlierPut*` and `test_a_sync_uploads_*` were expected failures. The first now reads the listing, as the client does.
`.TheDateOfAVersionThatADelete*` is new. `.AListingShows*` and `.ADeleteOfAMissingKey*` fail with the first version.

`ClientExpectationTest.AMultipartObjectHasTheDateOfItsUpload*` required the late date in the listing, which is the bug. Its successor requires the upload's date there, and the late one in `Last-Modified`.
