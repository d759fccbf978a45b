# Faults in expiry and public reads, found before the release

## Problem
An independent review read the code of [1781](1781-tags-expiry-and-browsers.md) against the manual, and reproduced five faults on real processes. The 200 seeds of the fault campaign had shown none of them.
Each fix has a test that failed without it.

| Fault | Cause | Fix |
|---|---|---|
| After a gateway's crash, 9 of 150 keys had lost an object that no rule selected, although the abort of their upload got 204. | A pass deleted a manifest whose upload was still open. Requests verify a manifest in `TenantStore`, and the pass's store had no verifier. | A pass verifies each manifest that it is about to delete. Verifying in the listing would cost lookups for every manifest under the prefix, in every pass. |
| Anonymous GETs of a multipart object began up to 9 s after the bucket had become private. | The last check preceded the read of the first stripe, which waits for the class's limit. The test had used a single-part object, whose handler reads that stripe. | The first stripe is loaded before the check. An error of that read also passes the check. |
| A request with `Origin`, or an anonymous one, took 8.9 s with a timeout of 0.5 s. | It waited for a shared lookup without a deadline. | Each waiter has its request's deadline. The 275 ms after a change of an ACL or of CORS rules ignored the deadline too, and now such a change gets 503 if the wait does not fit. |
| A rule with a control character made the bucket's rules unreadable for XML parsers. | The XML parser accepts references to such characters, and only the tags of objects and buckets were checked. | A rule's ID, prefix and tags are validated. |
| A gateway whose clock was 40 days behind accepted a presigned PUT, and a rule of 30 days deleted the object at once. | The design considered only a clock that is ahead. It assumed that every signature bounds the clock from both sides, but a presigned URL of SigV2 has only an expiry, and a form's date was ignored. | See below. |

## A clock that is behind
A form's `x-amz-date` may now be at most 15 minutes ahead of the gateway. For SigV2, which has no date, the options were judged on paper:

| Option | Result |
|---|---|
| Refuse an upload whose expiry is over 7 days away | Chosen. It bounds the error of a date by 7 days, and refuses a clock that was reset. It also refuses upload URLs with a longer lifetime, which 0.6.0 accepted. `RequestGuardTest.ARepeatedField*` used one, and now uses an hour. |
| Compare the gateway's wall clock with the leader's, in the reply that renews its lease | The complete fix. It changes a message that every scheduling scenario sends, so it was left out of this release. |
| Store the signature's expiry, and count the days from it | Safe, but a URL that lasts a year would keep its objects for a year, on a healthy cluster. |
| Count from the bucket's creation at the earliest | Protects only new buckets. |
| Refuse presigned uploads of SigV2 | They are boto3's default. |

The first fix took the check of the date for complete, and let a SigV4 form have any lifetime. A second review showed that a signature passes a clock that is behind by up to the signature's age:
a form that was signed 40 days ago passed a clock 40 days behind. So every form now has the bound of 7 days, although Amazon S3 accepts longer ones.
That review also noted that a slow lookup or a pause can still separate an anonymous response from its last check of the ACL. No check can exclude that, so the manual now promises the refusal only of new and waiting requests.

An error of up to 7 days remains with both signature versions, as `KnownIssueExpiry.*`.

## Three further findings
- The proof about quotas assumed that a process without a map has no link. A restarted node knows its cluster from its volume, so another protocol could store a ledger there. The case is now a known issue.
  The first quota during an outage and a gateway of 0.6.0 also got a row, but no test.
- `KnownIssueCpuShortage.Weights*` stopped at the first seed that broke the promise. In seeds 1-6 of the simulator, a weight of 4 gets 3.54-3.63 times the share of a weight of 1, and a weight of 2 gets 2.08-2.24 times.
  Seed 5 would have failed the hard bound of 2.2. The test now runs all six, and both ratios belong to the expected failure.
- After `group abandon` or a restore, a bucket's earlier rules and ACL can return. The procedures now say so.

## A shortfall of a class at its limit
A tenant's report showed 94% of its reservation while its only load was a class at its limit of 50 units/s. The suspect was the class's scheduler, but the class gets its whole limit.
These figures are from one run on nine real nodes with modeled disks, at full size, with four clients for 45 s. The tenant reserved 60 units/s.

| Load | Requests per second | Units per second | Worst window |
|---|---|---|---|
| GETs of 4 KiB, 1 unit | 50.5 | 50 | 99.7% |
| GETs of 1.5 MiB, about 21 units | 2.40 | 50 | 96.0% of 500 units, which is 23 requests |
| PUTs of 1.5 MiB, about 31 units | 1.61 | 50 | 83.5% of 150 units, which is 4 requests, as the load began |

`get_owed_rate` owes a backlogged tenant the class's whole limit. A window of 500 units holds 15.96 such PUTs, so some window has 15, which is 94%. A reservation is served with a margin that covers this rounding, but a limit leaves no room for one.
A tenant whose own limit equals its reservation showed the same: 97.4% and 83.5%.

The record could owe one request less, but the gateways report no prices of single requests. That needs a new field in the usage report, so it is a known issue for now.
