# Reservations on a sold-out cluster

All figures are from the simulator at size scale 4096, with one disk per node: 18 disks, 260 saturating tenants of Zipf
size, 4 gateways, a node lost, and 79% of the rest reserved. Reservations with their margins, repair and hedges then take
98-99% of the disks. A shortfall is that of the worst 10 s window of any tenant.

## What broke, in the order in which it was found

The fixes were made one after another, so each row includes those above it. Each was seen in one or two seeds.

| Shortfall | Cause | Change |
|---|---|---|
| 7.7%, a tenant of 4 units/s | Two reads of one key finished together, 2 s late. A reserved read had evidently been merged into a spare one. | Reserved and spare reads are merged separately. |
| 1.1%, the largest bronze tenant, first window | Every pool starts full, so the higher tiers fill the disks for a second. Bronze held tokens but waited, and its pool, which is 100 ms deep, overflowed. | The pool deepens by the time for which requests with tokens were blocked. |
| 16-27%, over 30 bronze tenants, as repair ended | Each map change reset the spare window from nothing to its initial size. A trace showed 0 become 65 units, and queues of 29. | The initial size applies only at the start and after idleness. |
| 0.1-1.3%, 64 MiB objects | A stripe admitted just before its request's deadline spent tokens and completed nothing. | It leaves the queue 32 I/O times early. It fails only at the deadline, or the client abandons the stripes in flight: that first attempt gained nothing. |
| 2.2%, a tenant of 2 requests/s | Its request left as spare and took 570 ms, while the token granted for it idled at that gateway. | A small tenant whose token is due within 100 ms waits for it if the disks are congested. |

The first version of the deeper pool counted any time with a backlog. It let a gateway collect 25% extra in one second
after share updates had been dropped, which an existing test caught. Only time with tokens in hand counts now.

With 3,000 tenants, their first requests alone would pass the gateways' queue bound, and leave a large tenant room for
one request. First requests no longer count. This was found by reading the code after a run with 46,000 refusals per second.

## The price of no tolerance

A tenant that is owed 1.1 requests per window needs 2, so each tenant gets one of its largest requests per 10 s on top.
For 3,000 tenants that write stripes, that is 5% of 216 disks of 3 ms and 10% of disks of 8 ms, beside 79% and 16% for
repair. The first draft of `sold-out.toml` had that mix on 3 ms disks. Cut down as above, it held in four of the last
five runs and fell 1.1% short in the other. At full size on real processes it needed more than the 8 cores that it got,
and collapsed. The shipped file has 8 ms disks, and its 2,700 smallest tenants only read 4 KiB objects.

## Weights

90 tenants with weights 1, 2 and 4, 39% reserved, uniform keys, about 8 requests outstanding each. The error is that of
the worst tenant in 30 s, and 10% is allowed.

| Version | Error |
|---|---|
| Before | 26% |
| A gateway's weight is at least half of an even part, and margins above 3% count against the weight | 18% |
| An idle flow keeps credit for 8 / 16 / 32 requests | 14 / 13 / 10.0% |
| The same with 32, a quarter of an even part, and later changes | 12% |

A tenant with a few outstanding requests leaves some gateway's queue empty, and lost its turns there. Without the lower
bound it could starve outright: a gateway whose estimate had decayed gave one request a tag many seconds ahead, and all
the tenant's requests collected behind it. In a brownout run, four unreserved tenants got 7 units/s of their 80.

With 12 tenants the weights held before and after, at 72% reserved, and afterwards also on 8 ms disks from the first
request on. In the sold-out cluster they do not hold. A share there is 6-17 requests in 30 s, the tolerance is 2, and four
gateways' queues differ by up to 9. Closing that gap needs one queue per tenant, at its pool's owner, which was not built.

## The first second

The p99 of a run's first second was 16-30 ms against 3.2 ms later. The suspects were token round trips and the initial
window. On `node-loss.toml`, per 50 ms from the start:

| Tenants | p99 in ms |
|---|---|
| As shipped | 47, 33, 24, 22, 20, 8, 4, 3.3 |
| Without limits | 3.1 from the first interval |

So it is the quota claims. A gateway starts without one, which is what keeps the limit through a restart, and claims are
written in batches 10 ms apart. It was left as it is.

## Real processes, and what is still open

The shipped scenario ran twice at full size, on 14 cores that other jobs kept busy. Of 3,012 tenants, 9 and 5 fell short,
by at most 4.1% and 3.1%. The worst window, and each of the three others that were examined, was the first, in which the
clients start over 12,000 requests at once. The tenant inside its reservation had a p99 of 67-115 ms from 15 s on, where
one I/O takes 8 ms.

`brownout.toml` held with 1.3 of those cores idle on average. In two earlier runs on busier cores, all tiers dipped
together under some 20,000 refusals per second. In the one with no idle time at all, on 5 ms disks, throughput collapsed.

The changes in this entry also raised the model's weight error on `hdd`, with gateways of weights 1 : 64, from 17% to
27%. Which of them did was not determined.
