# A request's arrival time during a pause is unknown

**Found by** reading the code, and by an independent check: a GET with a timeout of 2 s, sent 0.1 s before the end of a 3 s pause, got 503 at once.

**Cause.** `TCP_INFO` has the age of the latest packet only, so a body that goes on arriving hides the age of its header. To make up for that,
`Service::run_operation` charges the whole pause to every request that it reads within 20 ms of the end. That is too much for a late request, and misses one that is read later.

**Test.** `KnownIssueHttpServer.TheArrivalTime*` shows the hidden age. No test shows the early 503. The bug is open, and no fix was tried.
