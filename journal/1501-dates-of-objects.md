# One rule for the date of an object

## The problem
0.6.0 had two rules. A PUT took the date of its commit, so `aws s3 sync` never uploaded a file that changed during a slow PUT ([1444](1444-sync-misses-a-change-during-a-put.md)).
A completion took that of its upload's creation, or the next second to differ from its predecessor ([833](833-completion-took-an-earlier-date.md)). A PUT in that next second then shared
the date, and got a stale 304, or a range of another version with `If-Range`, although the two writes were over a second apart.

## What Amazon S3 does
Amazon documents the date of the start only for multipart uploads. The discussion of HADOOP-13946 states it for a PUT too; an older vendor manual says the opposite. It was not
measured here. 1444 showed that no date serves both a sync from files and a sync between buckets, so tierq follows that report, and the manual names the remaining case.

## The rule
Every write takes the date of its start, but at least a second more than the version that it replaces, as far as the clock allows. A completion, and any successor of a version whose date
was advanced, takes the next second if it would still share one. So versions share a date only if they were committed in one second, and no date is over a second ahead.

| Other option | Why not |
|---|---|
| Mark a shared date, so that it validates nothing | `If-Unmodified-Since` with the object's own date would get 412 for good. |
| The completion waits for the next second | One key could be replaced only once a second. |
| Always add a second to the predecessor's date | 100 writes a second would run 99 seconds ahead each second. |

An advanced date is recognized by having no fraction of a second. That needs no new field, and so also holds for the completions that 0.6.0 stored. A clock that happens to read a whole second costs
one needless advance. 1444 expected an extra lookup for two slow PUTs that start together. None is needed: a write of several stripes already looks its key up before the commit, and now keeps the result.

**Cost.** A key that is written in every second after such a completion stays one second ahead until it pauses.

## Tests
`ReadConditionTest.AFileThatChanges*` was an expected failure, and replaces `.ASlowPutIsNewerThanACopyOfItsPredecessor`, which asserted the opposite date.
`.TheDateOfACompletionDoesNot*` and `.PutsThatStartTogether*` are new.

## DeleteObjects
[1442](1442-delete-objects-response-was-not-xml.md) percent-encoded a key with a control character in the response, which then named another, existing key as deleted.
Amazon S3 refuses such a request as `MalformedXML` (boto3 issue 2005), and now tierq does too, before it deletes anything. Leaving the key out of the response would hide its errors.

## A version that the write never saw
An independent reading found a stale 304. A slow PUT takes its version after a fast one has, but before that one commits, so it wins without ever seeing the other's later date.
The rule for a completion on a missing key already covered an unseen predecessor, and now holds for every write: the object answers "modified" to each date up to the second of its commit, except its own.
The cost is a 200 in place of a 304 for a date between a PUT's start and its commit, which is the safe answer.
