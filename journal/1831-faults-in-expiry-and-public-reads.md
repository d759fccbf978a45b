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
A form's `x-amz-date` may now be at most 15 minutes ahead of the gateway, which closes the case for SigV4. For SigV2, the options were judged on paper:

| Option | Result |
|---|---|
| Refuse an upload whose expiry is over 7 days away | Chosen. It bounds the error of a date by 7 days, and refuses a clock that was reset. It also refuses upload URLs with a longer lifetime, which 0.6.0 accepted. `RequestGuardTest.ARepeatedField*` used one, and now uses an hour. |
| Compare the gateway's wall clock with the leader's, in the reply that renews its lease | The complete fix. It changes a message that every scheduling scenario sends, so it was left out of this release. |
| Store the signature's expiry, and count the days from it | Safe, but a URL that lasts a year would keep its objects for a year, on a healthy cluster. |
| Count from the bucket's creation at the earliest | Protects only new buckets. |
| Refuse presigned uploads of SigV2 | They are boto3's default. |

An error of up to 7 days remains, as `KnownIssueExpiry.*`.
