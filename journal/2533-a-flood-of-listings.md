# A flood of listings took healthy nodes down

Case limits-1, found by the independent check of limits.

## How it showed
Eight bronze tenants with 0.5% of the capacity listed 1,000 objects with 6 KB of metadata and tags, on 128 connections each. In 30 s the leader marked nodes down about 70 times, and a gold tenant's median latency was 8-10 s.

## Cause
A node served a listing inside its frame handler, so heartbeats and lookups waited behind all that had arrived. A gateway thread ran up to 256 listings, whatever the nodes' delay.
After 2 s it repeated an attempt with nine copies instead of five, and every new epoch discarded all attempts.

## Fix
- **Node.** `ListingQueue` serves listings after the other messages of a pass, for 0.5 ms or 1,024 keys, with the tenants in turn. It refuses one that has waited 1 s, which is before the gateway would repeat it. The reply carries the wait.
- **Gateway.** `ListingWindow` starts at 32 listings per thread, and moves between 8 and 256 to keep that wait near 20 ms. The listings beyond it wait in the existing budget, which protects reserved tenants.

The reply's field is appended. A node of 0.7.0 reports no wait, so the window grows to its old size.

## Options that were not built
| Option | Why not |
|---|---|
| The queue of spare lookups | It runs at least 16 entries per pass, and its oldest at once when it is full. |
| Size the window by the round trip | A distant gateway would take its network for an overload. |
| Omit the metadata from replies | S3 listings need a part of it, and nodes do not know its format. |

## Measured
One run of the case on real processes, on four shared cores: no node was marked down, and none of the gold tenant's 572 requests failed, with a median of 57 ms. 925 listings succeeded, and the others got `SlowDown`. The gateway stayed below 750 MiB, against 1.3 GiB.

## Limits
With very many gateway threads, even their smallest windows can fill a node's queue. Listings then get busy replies, but the node stays up.

## Tests
`EventLoopWorkTest.AFloodOfListings*`, `ListingWindowTest.*`, and on real processes `test_listings_take_no_node_down`.
