# GETs of a multipart object starved the tenant's cheap requests

**Found by** the independent check of 0.6.0's clients. It is a regression since 0.5.0.

**Symptom.** At a limit of 25, beside 30 readers of a 4 MiB multipart object, `aws s3 cp` failed: CreateMultipartUpload or HEAD got `SlowDown` five times.

**Cause.** A GET costs about 53 units, so the limit pays for 0.47 per second, while the readers send 2.7. In any order, five of six GETs expire. But a GET waits
at the estimated price of its manifest, so the order by price put no cheap request before it. In the simulator, 0 of 30 such requests were admitted.
The debt of [1211](1211-multipart-reads-starved-transfers.md) was the first suspect, but no share for waiting requests can admit all of those GETs.

**Fix.** After the first stripe of such a GET, operations with an exact price that have waited 2 s precede those with an estimate, for the price of that stripe.
They take only selections that would have gone to another waiting request, and only a GET renews the credit, so neither transfers nor GETs starve.

**Not kept.** The same credit after any read of several stripes also helps beside a plain 4 MiB object: 30 of 30 requests were admitted instead of 15.
It can change the results of `qos_campaign`, and has not been compared on 400 seeds. The campaign has no multipart objects, so the fix cannot affect it.

**Cost.** The GETs lose what the other requests now get. No format or message changes.

**Tests.** `S3ClientTest.AdmitsTheFirstRequestOfACopy*` had 10 of 10 refusals without the fix. `RequestsWithAnExactPriceDoNotStarve*` passes with and without it.

**Cost,** from the independent check of this fix. A small GET's price is estimated too. At limit 50 beside multipart readers and HEADs, 29% of them got `SlowDown` instead of 8%.
Beside those readers and three writers, 97% did, and `aws s3 cp` of a small object failed in 1 of 4 runs; 0.5.0 was worse.
