# One limited tenant blocked the collection of all parts

**Found by** the independent check of 0.5.0's API, on real processes.

**How it showed.** A tenant with a limit of 10 aborted an upload of 1,000 parts. Another tenant's deleted objects then kept
their quota for minutes.

**Cause.** All tenants shared one queue, whose eight concurrent collections ended in order. A round of sweeps likewise waited
for its slowest tenant.

**Fix.** Each tenant has its own queue and task. A sweep waits at most a second for another tenant's, and a round skips the
tenants that are still being swept.

**Cost.** The number of concurrent collections now grows with the number of tenants that delete.

**Test.** `MultipartTest.AThrottledTenantDoesNotDelayTheCollectionOfAnother`.
