# An import replaced a bucket, and with it a later ACL (operator-3)

**Found by** the independent check of the operator's tools, on real processes. After an abandonment the tenant made its bucket private and deleted its rules. An import made it public again, with the rules.

## Cause
The lost history had deleted the bucket and created it again. The key of a configuration includes the bucket's creation time. The import replaced the bucket's record, which selected the lost bucket's configurations instead of the tenant's later ones.

## Options
| Option | Verdict |
|---|---|
| Replace the bucket unless it has a later configuration | A later deletion leaves no trace once its tombstone is purged, and the check would race with the tenant. |
| Only skip the record, as the report suggested | After a restore from snapshots, the earlier bucket's ACL and rules are in effect. They would publish or expire the imported objects, which were stored in a bucket without them. |
| **Skip it, and delete the configurations that are older than it** | The record proves that the tenant has deleted those. A conditional delete keeps any concurrent write of the tenant. |

Buckets and configurations are now imported before objects, for the same reason.

## Cost
The lost bucket's own configurations and its creation date are not restored. The import scans the volume's records five times instead of four.

## Test
`ImportOrderTest.KeepsABucketWithItsLaterConfigurationsAndDeletesItsEarlierOnes`.
