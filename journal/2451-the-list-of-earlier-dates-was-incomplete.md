# The list of a key's earlier dates was incomplete

**Found by** the independent check of the fixes, on real processes without a fault. Slow PUTs X and Z of one key start in one second. X ends together with a fast PUT Y, and a client reads X.
Z ends 2 s later with X's date, so `If-Modified-Since` gets 304 for other content. That happened for 19 of 57 and 13 of 32 keys; with 0.7.0, for 0 of 29.

## Cause
51a902f8 ([2441](2441-an-overtaken-put-got-a-later-date.md)) took every second that a record's list omitted for unused. A write inherits the list from the record that it has looked up.
Y replaces X without reading it, so X's date is missing. Z cannot tell that history from one without X, in which clients-1 needs Z to keep the date of its start.

## Options
| Option | Verdict |
|---|---|
| Count every second up to the predecessor's commit as used | An unseen version can have any of them, so this is safe. It dates an overtaken write late, which is clients-1, and also one that merely overlaps an earlier write. |
| Let the date of an overtaken write validate nothing | `If-Unmodified-Since` with the object's own date would get 412 for good ([1501](1501-dates-of-objects.md)). |
| Make every PUT conditional on the record that it has read | The list would be complete, but concurrent PUTs would conflict and repeat. That changes the protocol, and was not tried. |
| **Revert 51a902f8** | The rule of 0.7.0 returns, and clients-1 is open again. No release has stored the list. |

After the revert, the same script gets a stale 304 for 0 of 42 keys.

## What remains
The rule of 0.7.0 has a narrower form of the fault. If Y began at least a second before X and Z, its date precedes theirs, and Z again takes X's date.
With Y started 2 s earlier, 15 of 49 keys gave a stale 304, and 12 of 46 with 0.7.0. The first option would close that, but would make `aws s3 sync` miss more changes. Only a complete history serves both.

## Tests
`ReadConditionTest.TheDateOfAVersionThatAFastPutReplacedUnseenIsNotReused` fails with 51a902f8. The expected failures are `KnownIssueObjectDate.TheDateOf*` for the narrower form,
and `KnownIssueObjectDate.AFile*` and `test_a_sync_uploads_*` for clients-1. `ClientExpectationTest.AMultipartObjectHasTheDateOfItsUpload*` is again that of 0.7.0.
