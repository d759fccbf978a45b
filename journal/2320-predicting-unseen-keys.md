# Lookups of unseen keys asked nine members

All figures are from the simulator, with the reference load, and from one run each.

## Problem

A lookup asks five members for a small object, and nine for a stripe, whose six shards it must choose. A gateway thread kept one bit per key hash, and asked nine unless the bit said "small".
A thread of a large cluster has seen few of the keys that it reads. With 100 nodes and 60 gateways, a request made 8.5 lookups, where 6.2 suffice. The bits also took 4 MiB per thread, and had no tag, so that enough keys would have made them random.

## Options

| Stripe reads during repair: p50, p99 in ms; calls per request | 100 nodes, 60 gateways, 32 ms disks, round trip 2 ms | 18 nodes, 4 gateways, 0.5 ms disks, round trip 0.9 ms |
|---|---|---|
| Nine when in doubt | 123, 289; 14.7 | 3.57, 5.17; 11.4 |
| The kind that is more frequent in the tenant | 126, 292; 12.6 | 3.89, **5.84**; 10.6 |
| **The same, with a threshold that grows with the nodes** | With 130 nodes and 40 gateways: 133, 295; 12.6 | 3.58, 5.23; 11.4 |

A stripe that was taken for a small object needs another round trip, from the first reply on. I had expected that to vanish in the p99 of the small cluster, because most of its reads find their key. It cost 13%, and 19% with 60 gateways.
In such a cluster the four further calls share packets with others, so they are the better deal.

A threshold that follows the measured round trip was not built. Round trips grow under overload, and it would then add calls.

## Choice

`StripePredictor` caches the last kind of 524,288 keys in 1 MiB. For other keys it compares the tenant's fraction of stripes with a threshold: 9% at 18 nodes, and two thirds from 128 nodes on. Tail stripes always ask nine.

**Cost.** In a large cluster, the first read of a stripe among small objects takes another round trip. With 0.5 ms disks, that is as large a part of the read as in the table's second row.

Tests: `LookupTest.FirstReadsOfATenantsSmallObjectsAskFiveMembers`, `StripePredictorTest.*`.
