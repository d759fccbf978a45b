# Reads waited for their bucket

Found by `ShippedScenario.RemoteSiteKeepsEveryPromise` after reads began to check their bucket
([523](523-object-outlived-its-bucket.md)). No release had the bug. Six tenants fell short of their reservations, by up to 31%.

Behind the lossy link a lookup takes about 270 ms, which is longer than the lease of a bucket. So every GET looked its bucket up,
after the object and before the shards. Meanwhile it held its admission, and the disks' quotes and prefetches expired.

| Version, 10 runs with different network jitter | Margin of `reservation` |
|---|---|
| A lease in use is renewed in the background | -39% to -7% |
| The read runs concurrently with the check | +1% to +12% |
| **And requests share a lookup in progress** | **+8% to +21%** |

I first assumed lookups of 80 ms, the link's round trip, and built the renewal. No renewal helps a lease that has expired when it
arrives, so it is gone.

The response still waits for the check, so no byte of an orphaned object leaves the gateway. A request shares only a lookup that
began less than one lease before it, which proves what a cached lease proves. If that lookup fails, finds a mark or is cancelled,
the request makes its own. The cost: the read of an orphaned object is charged.

Tests: `SlowStoreTest.*`.
