# A delete that lost to an overwrite cut a download

Case s3-10, found by the independent check of S3 clients.

## How it showed
A lifecycle pass had listed a multipart object, which a PUT then replaced. The pass's delete had a conflict, as promised. But the old parts were erased after a minute instead of 30, and a GET ended after 27 of 67 MB.

## Cause
`delete_object_version` announced and scheduled the short delay whatever its result, and the shorter delay wins.

## Fix
A conditional delete announces 30 minutes, and schedules a minute after its success. Its gateway may stop in between, so the tombstone of a multipart object now has the upload's id, and the collector shortens the delay if it finds that.
Any tombstone would not do: the replacing object may have been deleted too. Earlier releases read only the date of a tombstone.

**Wrong first attempt.** Plain deletes announced 30 minutes too. Seeds 1, 6 and 12-15 of `--part parts` then kept parts. By reading, the gateway stopped after its delete, and a later write replaced the tombstone.
A plain delete has no conflict. One without a reply may count as applied before the overwrite, so it announces a minute as before.

## Test
`LostDeleteTest.*`.

## Cost
If the gateway stops directly after a conditional delete, and the key is written again within 15 s, the parts stay for 30 minutes. They do not count for the quota.
