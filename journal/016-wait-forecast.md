# Forecasting a disk's wait

## Problem

On real processes the stripe-read p99 during repair was about 10 ms, and in the simulator 4 ms. I first blamed all of the
difference on CPU time. Timing the event loops showed passes of 0.4 ms at gateways and nodes, which add up to about 3.4 ms
per read. That left 2 ms unexplained.

A throwaway queue model (204 disks, the scenario's Zipf keys, repair in every idle gap, no CPU cost) found them. It counts
only the time at the disks, and its one new parameter is the age of a quote when the read arrives:

| Age of the quote | p50 | p99 | p99.9 |
|---|---|---|---|
| 0.1 ms, as in the simulator | 2.5 | 3.6 | 4.2 |
| 0.8 ms | 3.2 | 5.4 | 6.4 |
| 1.2 ms, as on real processes | 3.4 | 5.9 | 7.1 |
| 2.5 ms | 3.8 | 7.0 | 8.4 |
| No selection | 4.5 | 21.2 | 45.7 |

An I/O takes under 1 ms, so a quote of that age describes a queue that is gone.

## Options, in the model at 1.2 ms

| Change | p99, ms |
|---|---|
| None | 5.9 |
| Predict the repair slice that starts once the queue drains | 5.8 |
| Count the reads that recent lookups announce, once | 5.1 |
| The same, counted 2 and 3 times | 4.7, 4.5 |
| Both, announcements counted 1.5 times | 4.6 |
| **Both, and writes announce their shards too** | **4.3** |
| Stripe reads overtake small reads and writes by up to 2 ms | 5.3, but small reads go from 4.6 to 5.9 |
| Slices of 128 KiB | 5.5, with 22% less repair |

My guess had been the slice prediction: a disk with 0.1 ms left looks best, and has just started a new slice when the read
arrives. Alone it gains nothing. The tail comes from herding: every gateway that asks within one round trip sees the same
short queue. Only once that is gone does the prediction pay. It pays more with longer slices (5.25 to 4.85 ms at 512 KiB,
for counting the slice in full instead of at 40%).

Counting announcements more than once helps because they also mark the disks of hot keys. Underestimating the lead time by
30% was slightly better than the exact value (4.56 against 4.61), and overestimating it by 40% worse (4.85), hence two
thirds of the lookup time. Announcements are not matched with the reads that follow, so a lost message or a request that
is then refused needs no clean-up.

I left out the priority for stripe reads. It would improve the headline at the cost of two thirds of all requests.

## On real processes

`node-loss.toml` cut to 11 s at size scale 256, one run each, steady repair only: the median went from 5.7 to 5.3 ms. The
p99 only went from 10.4 to 10.0 ms, because [process stalls](017-process-stalls.md) hid the rest. The simulator's p99 is
now 3.6 ms.

## One round trip, not built

[Journal 13](013-cpu-per-request.md) proposed to send the shard reads with the lookup, from a cached record. With 10% writes
over four gateways, about 23% of reads find a record that another gateway has replaced, and at least 10% are a gateway's
first of the key. The p99 would still be on the two-round path. Letting a node serve whichever version it has avoids
that, but the gateway would have to admit a request before it knows its price.
