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

## What remains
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
