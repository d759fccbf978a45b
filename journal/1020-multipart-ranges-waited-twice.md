# Throttled ranges of a multipart object waited twice

**Found by** an independent check with real clients.

**How it showed.** With 100 concurrent ranges at a limit of 20, 47 of 162 response heads came after 60-107 s. Default boto3 had 139 read timeouts in 200 s.

**Cause.** The manifest costs one unit, so every request passes the queue with it, and can then no longer be refused. Its first stripe waits again, at the tail.

**Test.** `KnownIssueS3Client.*`. The bug is open.
