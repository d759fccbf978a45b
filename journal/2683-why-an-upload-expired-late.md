# Why `ExpiresAbandonedUploads` failed when the sweeps shifted (J46)

**Found** in [1781](1781-tags-expiry-and-browsers.md), and not traced there. The test allows an upload 120 minutes beyond its 7 days.

**Cause.** Both gateways swept the tenant. When one wrote the upload's age, the other began to count anew at its next sweep. If it then made the next write, the time between was lost.

**Measured** in the simulator, with seeds 0 to 149, in steps of 10 minutes:

| Sweepers | Minutes beyond 7 days | Seeds over 120 |
|---|---|---|
| Each gateway, with a job table of its own | 70-240 | 88 |
| One owner ([2341](2341-one-owner-per-sweep.md)) | 40-80 | 0 |

So the single owner had already removed the cause, and no code changes. A lost owner still costs up to 4 hours of age, as documented.

**Test.** `UploadExpiryTest.AnUploadLosesNoAgeBetweenGateways` runs 20 seeds.
