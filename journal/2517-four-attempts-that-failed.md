# Four attempts that failed (J5, J7, J13, J15)

Each was built, made its expected failure pass, and was reverted. They were run together, in the simulator.

## J5: keep the tombstones since an abandonment (44089ad2)
An import then restores a lost key at any time. But `tombstone_epoch` stops for good in the whole cluster, and `AbandonedKeyTest.StaysDeletedAfterItsTombstoneWasPurged` fails. Every later delete leaves a record forever, and deleted buckets are never collected.

An epoch for each group would confine that, and not end it. The proof of [2055](2055-what-no-import-or-restore-can-decide.md) extends to an abandoned group: it knows of its loss, but not which keys it has lost, so it needs a bit for every key that is deleted later.
Nor does it know whether a volume will turn up. Only the operator does, so a bounded state needs a new command.

## J7: read the bucket after every commit (178dda4c)
This needs no clock, and no existing test that I ran failed: all of the S3 layer, and twelve S3 scenarios. But all PUTs to a bucket then ask the same nine nodes.
With 150 nodes, 16 gateways and about 880 PUTs of 4 KiB a second into one bucket, in one run each:

| CPU of a node | | p50 | p99 | `reservation` |
|---|---|---|---|---|
| 0.02 cores | Lease | 23 ms | 33 ms | Holds |
| | Lookup | 41 ms | 80 ms | Holds |
| 0.01 cores | Lease | 86 ms | 491 ms | Holds, by 0.3%; `degraded` breaks |
| | Lookup | 241 ms | 922 ms | Breaks, by 0.8% |

So a bucket's writes are bounded by one group, whatever the size of the cluster, without any fault. The bug needs a hypervisor that stops the clocks of a gateway and its nodes together.
This is a trade, not an impossibility. A design without that cost was not built: DeleteBucket's last listing raises a counter of the tenant at each node, votes carry it, and a gateway that sees a new value drops its leases.

## J13: repeat the deletion of an empty bucket (22553c2b)
The import listed the bucket first. `AbandonedBucketTest.AnImportDeletesNoBucket*` fails with it: after the rollback, the tenant's CreateBucket gets 200 without a write, because the bucket exists.
The cluster then has the same state as without that request, and the import deleted the bucket. A sound version needs a write in every CreateBucket, and the gateway's whole procedure with its mark and its wait.

## J15: refuse a SigV2 URL with several signed parameters (81a8dfff)
It refuses the ordinary link with two overrides, as [2097](2097-two-holes-that-no-gateway-can-close.md) predicted: `RequestGuardTest.TheHolderOfAUrl*` fails.
That test's valid URL and the forged one of `KnownIssueSignatureV2.*` are the same bytes. A setting would only choose which of the two fails.
