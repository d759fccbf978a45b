# Ranges bypassed the queue bound

Found by the independent check of 0.5.0's promises. Through a 5 s pause, GETs with `Range` queued 14,595 requests, against a bound
of 10,000.

A part or range was exempt from the check of the queue, so that a few refusals would not fail a whole transfer. Nothing but the
connections bounded their number.

Such a request now has a larger allowance instead: its tenant's queue may be as long as the free space. The check is repeated at
the admission, because a read may have waited for its lookup since the first. Work of a request that has been charged, or whose
body is in a buffer, stays exempt. On real processes the peak is now about 4,800.

Test: `GatewayResourceTest.RangeReadsObeyTheQueueBound`.
