# Changes of tags timed out or starved (s3-8, s3-9)

**Found by** the independent check of tags and expiry.

## A large object (s3-8)

A record names the shards of its own version, so a change of tags copies a single-part object, at the tenant's rate. With 150 MiB at a limit of 50, boto3 gave up after 60 s, and each retry began anew.

| Option | Why not |
|---|---|
| The new head names the old tail stripes | It is the right cost, but a change of the stored format and of collection. The collector asks whether the shards of *one* head are pinned, so after a change of tags it would erase the tails under a reader of the other head. Not built. |
| Finish the copy without its client, and let the retry join it | The retry usually reaches another gateway thread, and would start its own copy. |
| An early 200 with whitespace, as for CopyObject | Most clients read no body of this response, so a later error would pass for success. |

The connection already repeated `100 Continue` for throttled uploads. A change of tags now starts those interim responses too. They stop after four because of older Go clients, except for botocore, whose `http.client` skips any number.

**Left:** the copy still costs the object's price, other clients wait at most 260 s, and a client with a read timeout under 50 s is not helped.

**Tests.** `TagChangeTest.KeepsItsClientWaiting*` and `HttpServerTest.SendsBotocore*`. The case holds with real boto3.

## Beside writers of the key (s3-9)

The change is a conditional write, and lost 64 times to plain PUTs. But a plain write replaces the tags too, so a change that is ordered directly before one has no effect that anybody can see.
It now succeeds once its attempts have found two new plain writes. One would be linearizable too, but it may be the interrupted PUT of a gateway that died long before, and an acknowledged change should not
yield to that. Conditional writes do not count, because a copy onto itself keeps the tags that it has read.

**Test.** `TagChangeTest.SucceedsBesideWritersOfItsKey` fails without the fix. The case holds.
