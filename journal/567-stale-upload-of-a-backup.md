# `recover` used the upload of an earlier request

## How it showed
In the independent check of 0.5.0's operator tools, `recover` called an intact backup damaged after a change of leader.

## Cause
The leader compared only the size of the upload that it held. One of equal size from another request would have been applied.

## Fix
The request carries the backup's checksum, and a mismatch makes the client upload again. Clearing the upload at the end of a term would
not cover two concurrent commands.

## Test
`RollbackTest.UploadOfAnotherRequestIsNotUsed` fails without the comparison.
