# Two issues of quotas stay open

**Found by** the independent check of 89bd61c8 on real processes, except the last, which [journal 1241](1241-a-restarted-gateway-ignored-a-full-quota.md) left. No fix was tried, for lack of time.

| How it shows | Cause | Expected failure |
|---|---|---|
| After the delete of its only multipart object, a tenant got 507 for 62 s. After a replacement, for all 180 s of the run. | Parts count until they are collected, and stay for the GETs in progress. | `test_a_deleted_multipart_object_frees_its_quota` |
| Enforcement lags by 5 s more after the loss of the leader. | Its last list stays valid through an election. | `KnownIssueQuota.*` |
