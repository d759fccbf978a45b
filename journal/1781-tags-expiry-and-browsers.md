# Tags, expiry and browsers

## Problem
A survey with a tenant's tools found 501 for a header of Trino and Mountpoint, for conditional deletes and for every read of an absent configuration. Of ceph/s3-tests, no test of lifecycle rules, forms or CORS passed.
Headers had been added one complaint at a time. `ServiceModelTest` now classifies all operations of botocore's model, and all inputs of the supported ones.

## Decisions
The alternatives were judged on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Where a bucket's configuration lives | A key of its own, named with the bucket's creation time | The bucket's record. A rewritten record counts as evidence of a deletion, so after the loss of a record it would turn the bucket's objects into orphans. |
| How an object's tags change | A conditional rewrite of its content or manifest | A second key. Every GET would need another lookup for the count, and every overwrite would leave garbage. The price is a full copy of a single-part object. |
| Which clock expires objects | The wall clock, bounded by twice the monotonic time since the last pass | The wall clock alone: one gateway that is years ahead would delete everything. Monotonic ages, as for uploads: they would need a write for each object. |
| Which gateway runs a pass | The one that wins a conditional write of the rules' key, with a stored cursor | Each gateway's sweep: 1,200 threads would list every bucket, at the tenant's expense. |
| How an unsigned request names its tenant | `/TENANT:BUCKET` | The host name. It needs a wildcard certificate for each tenant, and is ambiguous with dotted bucket names. |
| How a form is stored | It becomes a PutObject behind the same router and authorization | A handler of its own, which would repeat the checks of scopes and fields. |
| The size of a form's file, which a write needs first | Up to 4 MiB, receive the whole body. Beyond, assume that the file is last, and verify it. | Parts of an internal multipart upload, which changes the ETag and the price. |

Two hazards were found by reading, and have tests:

- A completion takes a later conditional write of an unconditional manifest for a later completion, and succeeds without effect. New tags would have looked like one, so they remove that mark.
- An anonymous read can wait for admission while its bucket becomes private. It checks the bucket again before its response, also for an error.

## What remained after the first version
- Expiry and the new configurations are not in the fault campaign, and have no model. Their fault tests run on the in-memory store.
- A pass deletes one object at a time, in the tenant's default class. Its rate was not measured.
- On nine real nodes, Chromium made a cross-origin presigned PUT and a form upload of 9 MB, and was refused by a bucket without CORS rules. Public reads have run only on the in-memory store.
- A selection of ceph/s3-tests for these features passed 50 of 91. Of the failures, 13 need a public bucket, for which the run had no `anonymous` class; 18 need versions, policies or
  `public-read-write`; 6 need a later boto3; 2 have a filter of several conditions without `And`; and 2 were not traced, one on a form with a checksum and one on the expiration header.
- The first listing of the configurations had a random delay. That shifted the sweeps in `ExpiresAbandonedUploads`, which then failed, so the delay was removed. The cause is not traced:
  an upload's age may lose up to a sweep interval whenever another gateway takes over its writes.

## Review before the release
The first version, 2744ee65, predated traffic classes. Reading it again for the port found five faults, each of which now has a test:

| Fault | Fix |
|---|---|
| A gateway kept a bucket's public ACL for 250 ms, also after the bucket's deletion. The private bucket that took its name was readable for that time. | The check before the response also compares the bucket's creation time. |
| A gateway that had not yet heard of the finalization answered `--acl private` with success, and deleted nothing. | It always writes the tombstone, which 0.6.0 accepts. |
| A form sent to `/acme:acme:secret` was checked against the bucket `acme:secret`, and stored in `secret`. That passed a policy with `starts-with`. | A form's bucket may have no colon. |
| A signed request with `Origin` caused a free lookup before its admission, without a bound. | 64 lookups per tenant and lease. |
| Sixteen unsigned requests for invented names in each 250 ms blocked all of a tenant's preflights and public reads. | Buckets that allowed access within the last minute have their own bound. |

## Expiry under faults
`fault_campaign --part configurations` races passes with overwrites and changes of tags, and probes every gateway after each change of an ACL or of CORS rules. Seeds 1-200 pass.
Its first version stored the rules every 50 ms, which ended each pass before it could race, and so it missed a planted unconditional delete in all of eight seeds. With a pass every 100-700 ms, all eight catch it.
They also catch a change of access that does not wait for the caches. Two early failures were the test's own: it waited for `healthy` after a node was lost for good, and it left a gateway's clock skewed, so that every signature was refused.
Forms are not in the campaign, since they become a PutObject. Expiry has no model.

## Speed
These are from nine real nodes and two gateways, on one machine whose 32 cores had a load of 60-150. A request's figure is the median of five, through boto3 or requests.

| Operation | Small | Large |
|---|---|---|
| PUT, for comparison: 4 KiB and 64 MiB | 15 ms | 418 ms |
| A form | 15 ms | 348 ms |
| A signed GET | 6 ms | 263 ms |
| An anonymous GET, whose class has a limit | 12 ms | 260 ms |
| PutObjectTagging | 33 ms | 676 ms, or 34 ms for 100 MB in parts |
| GetObjectTagging | 5 ms | 5 ms |
| PutBucketTagging: 1 and 50 tags | 14 ms | 17 ms |
| PutBucketLifecycleConfiguration: 1 and 100 rules | 14 ms | 29 ms |
| PutBucketCors: 1 and 100 rules | 294 ms | 295 ms |
| A preflight | 3 ms | 2 ms |
| Expiry of 100 and 5,000 objects, one at a time (one run) | 2.4 s | 95 s |
| The same, 16 at a time (one run) | 0.5 s | 12 s |

One delete at a time was 53 objects a second, which a modest writer outruns. The price of 16 is that as many deletes can follow rules that have just been replaced.
A test with more objects then showed that one failed delete stopped a pass for at least half an hour, so a pass now retries its page.

## Other clients
With ceph/s3-tests, 320 of 530 tests pass, and the manual has them by feature. Of those for tags, expiry, CORS and forms, 67 of 87 pass. Two mismatches were fixed, which gained 19 tests in all:
an upload with the ACL `public-read` is accepted in a public bucket, and a form's checksum needs no condition. The target of 90% for every feature is missed. These bound it:

| Mismatch | Tests | Why it stays |
|---|---|---|
| The test needs a feature that gets 501, such as object ACLs, anonymous writes or rules for versions | 169 | Accepting the request would promise what tierq does not do. |
| An unsigned request names no tenant | 8 | Bucket names are per tenant. The two of CORS pass with the tenant in the path. |
| `x-amz-expiration` | 3 | Every GET and PUT would need its bucket's rules, which is a further lookup or cache on the fastest path. |

Chromium 156 made a cross-origin PUT and form upload of 9 MB and an anonymous read, and was refused by a bucket without rules. A form with a progress listener failed at first: the browser then sends a preflight,
and the form's URL names no tenant. It works with `/TENANT:BUCKET`.

restic 0.14 backed up, pruned, checked and restored 100 MB. The Distribution registry 2.8 stored and returned an image of that size. The aws CLI's Common Runtime client (awscrt 0.36) copied 100 MB and an empty object both ways.
DuckDB was not run, because it refused the unsigned `httpfs` extension that was at hand. pyarrow was not available.
