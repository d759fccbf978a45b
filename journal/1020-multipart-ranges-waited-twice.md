# Throttled ranges of a multipart object waited twice

**Found by** an independent check with real clients.

**How it showed.** With 100 concurrent ranges at a limit of 20, 47 of 162 response heads came after 60-107 s. Default boto3 had 139 read timeouts in 200 s.

**Cause.** The manifest costs one unit, so every request passes the queue with it, and can then no longer be refused. Its first stripe waits again, at the tail.

**Fix.** The first stripe of the first part, and a range whose estimated price is corrected, precede the tenant's other continuations. Later ranges thus wait
before their manifest, where they can be refused. The same load then had every head within 38 s, and no read timeout.

**Test.** `S3ClientTest.AnswersThrottledRanges*` failed without the fix.
