# GETs of a small multipart object starved the tenant's transfers

**Found by** the independent check of 9c186ad3, with the AWS CLI. It is a regression from the fix of [1020](1020-multipart-ranges-waited-twice.md).

**Symptom.** A tenant with a limit of 100 had 30 readers of a 1 MiB object with one part. `aws s3 cp` of 24 MiB failed as throttled in both directions.

**Cause.** The manifest of a GET without `Range` is no continuation, so it overtakes the transfers, and adds `overtaking_debt` for its one unit. Its stripe
was then requeued before all other continuations, and repaid that debt itself. So the next manifest overtook, and no transfer was ever served.

**Fix.** Such a stripe has `is_overtaking`. It still precedes the continuations, but raises the debt to that of its own price instead of repaying it.
Requeuing only the stripes of ranges was not tried: a GET without `Range` would wait twice again.

**Cost.** None measured. No format or message changes.

**Tests.** `S3ClientTest.GetsOfASmallMultipartObjectShare*` failed without the fix. `AnswersThrottledGets*` passes with and without it, and guards the single wait.
On real processes, the upload now takes 14 s and the download 22 s. Without a limit, beside a tenant that saturates the disks, each takes 11 s.
