# Traffic classes, and a tenant's own report

## Problem
With `--limit 200`, a tenant's serial 4 KiB GETs took 4 ms alone, and 5.7 s beside 64 concurrent 1 MiB GETs of the same tenant. They shared one queue.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Each class is a tenant at the sequencer | The tenant's weight would depend on how many classes are busy, and its limit would need a second level anyway. |
| Each gateway orders its own queue | The classes may use different gateways, and a class's limit is a sum over them. |
| The sequencer's grants name a class | Chosen. The tenant's account, the claims and the disks are unchanged. |

Order alone is not enough. At 200 units/s, one release of 15 units moves the tenant's next turn by 75 ms. So a class that is behind is
released early, and the tenant repays it. [scheduling.md](../docs/developers/scheduling.md#traffic-classes) has the rules.

## What went wrong
The figures are the p99 of 120 small reads per second beside a saturating class of the same tenant, in the simulator with modeled disks, one seed.
Alone it is 4.4 ms in the first two rows, and 1.4 ms in the others, where the gateway has 0.3 cores and the batch's reads are small too.

| Case | Before | Cause | Change | After |
|---|---|---|---|---|
| The reservation equals the limit | 74 ms | Reserved releases ignore the limit's bucket, so it sat at its floor and allowed no early release. | A guaranteed class may borrow from the tenant's reserved tokens instead. | 9.9 ms |
| Every report is lost | 969 ms, with refusals | Each gateway released at the whole limit, and all replies waited in one line for the claims. | A tenant with classes keeps to its share, and a reply with priority goes first. The two were not measured apart. | 9.2 ms |
| The batch saturates the gateway's CPU, S3 | 403 ms | The class's arrivals waited behind the batch's. | An account per class at the CPU, for arrivals and reserved work | 17.9 ms |
| The same, native | 17.2 ms | The round trip to the sequencer passes the busy event loop twice. | A gateway releases a cheap request within its share of the class's reservation. | Within the promise's 13.2 ms, and S3 is at 12.7 ms |

That last change also took the case of a congested cluster from 11.0 to 9.1 ms. With S3 on the saturated CPU, the three seconds in which the batch opens its connections have a p99 of 27.5 ms.
Two tenants in place of the two classes have 31.9 ms in their worst window.

A wrong guess: that the last row came from releases of an uncongested cluster, which took the tenant's tags. Asking the sequencer in that case (the commit
"Ask the sequencer for a class's reservation once the tenant's is used") changed nothing, and neither did tagging them locally, because a saturated gateway counts as congested.

A class at its own limit looks like an unserved reservation to the leader, which would have reported the cluster as degraded. The leader now takes the smallest limit of a class as the most that is owed.

## Results
| Simulator, 12 nodes of two modeled disks | p99 alone | Beside the batch |
|---|---|---|
| Limit 600, classes with default settings | 4.4 ms | 10.1 ms |
| Reservation and limit 600, of which the class reserves half | 4.4 ms | 8.4 ms |
| No limit, so the batch saturates the disks | 4.4 ms | 9.5 ms |
| The same beside another saturating tenant | 4.4 ms | 9.1 ms |
| Every report is lost | 4.4 ms | 7.8 ms |

The problem's own load on real processes, with boto3, nine nodes with modeled disks and one gateway of two threads. The machine's load average was 80 on 32 cores, and these runs precede the last two changes above.

| Run | Alone, median and p99 | Beside the batch | The tenant's rate |
|---|---|---|---|
| Two classes | 9.7 and 33.0 ms | 12.9 and 32.2 ms | 202 units/s |
| No classes | 9.2 and 25.5 ms | 6,073 ms, of three samples | 199 |
| Two classes | 7.7 and 16.5 ms | 10.5 and 24.2 ms | 198 |

`qos_campaign --classes` adds random classes to a seed, from a separate stream of random numbers. Of the 40 small `realistic` seeds from 1 to 44, ten break a promise with classes,
and none of them `saved`, `answered` or `limit`. Seven of the ten (4, 6, 21, 35, 36, 39, 42) break one without classes too, mostly the same. These are new, and not traced:

| Seed | With classes |
|---|---|
| 12 | A class is 2.8 requests below its share by weight. It is the only miss that names a class. |
| 42 | Nine tenants with classes are up to 9% short, after a gateway's crash and the end of their own saturating load. Their timeout is 1 s. |
| 16, 44 | `repair_floor` at one disk, and `overload` by 1.5% |

## Cost
Instructions under callgrind, for 3 s of 31 tenants without classes at 5,000 S3 requests per second in the simulator, the preload included: 6,041 million before the added keys, the classes and the
wait's header fields, and 6,067 million with them. That is 0.4%, of which a fifth is in the controller's functions and unrelated. One run each, before the accounts at the CPU.
A flow takes 4 more bytes in each report and reply.

## A tenant's own report
A new query parameter would need a signing client of its own. The reports are therefore objects of the bucket `_tierq`, which is no valid name of a real one, so `aws s3 cp` reads them.
A gateway thread caches each result, so the leader sees at most one request per tenant, thread and second. The leader answers the current service in constant time, and queues at most eight reads of the record for tenants.
The read is admitted like any other, so a throttled class waits for the explanation. An exemption would be free work at any rate.

## Open
The classes share their tenant's buffers and connections at a gateway. No claim proves a class's limit. Native replies do not name their wait.
