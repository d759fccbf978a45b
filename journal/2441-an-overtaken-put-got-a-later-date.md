# An overtaken PUT got a later date (clients-1)

**This fix was reverted. [2500](2500-one-date-cannot-serve-syncs-and-validators.md) has the one that holds.** The list omitted versions that a write had replaced unseen, which gave a stale 304 ([2451](2451-the-list-of-earlier-dates-was-incomplete.md)). The rest describes the reverted design.

**Found by** the independent check of S3 clients. A file was replaced during a slow `aws s3 sync`, and a second sync uploaded it. The slow PUT then restored the old content, and every later sync uploaded nothing.

## Cause
A write took a date after its predecessor's, so that no two versions share one ([1501](1501-dates-of-objects.md)). The old content was thus dated after the file's change. A multipart upload had the same fault.

## Options
| Option | Verdict |
|---|---|
| Keep the start's date whenever it precedes the predecessor's | Two slow PUTs that start in one second, with a fast one between them, share a date. A client then gets a stale 304. |
| Remember only the key's earliest date, and go below it | The date could be years back, and a lifecycle rule would delete the object at once. |
| Let the overtaken PUT lose | Its client has sent the last byte last, and Amazon S3 keeps that write. |
| **Remember the key's last eight dates, and take the first unused second from the start on** | No call is added, because the write has its predecessor's record. |

Once the list is full, every earlier second counts as used. A tombstone passes the list on.

## Cost
An overwritten object's record grows by about 20 to 55 bytes, and a tombstone likewise. A key's first version has no list. The rule starts at the finalization, because a gateway of 0.7.0 would send the field to clients.

## What remains
A write that eight later dates have overtaken is still dated after the first of them. A record of bounded size cannot know every date of its key, and an unknown date must not be used again.
A write that starts before the finalization and ends after it can share its date with a version from that second that was replaced before the finalization.

## Tests
`ReadConditionTest.AFileThatChanges*AfterOverlappingWrites`, `.PutsThatStartAndEndInAnyOrderNeverShareADate`, and `test_a_sync_uploads_*`, which was an expected failure.
`ClientExpectationTest.AMultipartObjectHasTheDateOfItsUpload*` required the later date, which is the bug. It now requires the upload's date, and that the replaced version's date does not validate the object.
