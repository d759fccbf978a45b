# One wall clock aborted everybody's uploads

**Found by** the independent check of 0.5.0's API, by reading the code and then on real processes.

**How it showed.** A gateway's clock stepped 8 days ahead during a PUT. Its next sweep aborted uploads that were minutes old.

**Cause.** The sweep compared its wall clock with that of the upload's creator. It took any finished write as proof that its
own clock was right, and never doubted the other one.

**Fix.** An upload's age is the time for which a sweep has seen its key unchanged, on the monotonic clock. Every 4 hours the
sweep adds it to the key by a conditional write, so restarts keep it and no period counts twice.

| Option | Why it lost |
|---|---|
| Verify the clock by a signature's timestamp | SDKs adopt the server's clock, and the creator's may have been behind. |
| The age in memory alone | Gateways that restart weekly would never abort an upload. |

**Cost.** Six small conditional writes a day for each open upload, and a listing per sweep. Time without a gateway does not
count, and existing uploads start again at zero.

**Tests.** `AWallClockThatJumpsAheadDuringAWriteAbortsNoUpload`, `AnUploadFromAGatewayWhoseClockIsBehindGetsItsWholeLifetime` and
`ExpiresAnUploadAlthoughTheGatewaysRestartDaily` in `MultipartTest`. All failed without the fix.
