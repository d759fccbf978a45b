# A kept tenant had its revoked keys again (fixops-5, fixops-6)

**Found by** the independent check of the fixes of restores. A tenant's keys were rotated after the snapshots, and the tenant was then removed. The recovery kept the tenant, with the keys from before the rotation.

## Cause
The later table no longer has the tenant, so it shows nothing about its keys. The recovery copied the tenant from the volumes' table.

## Fix
A kept tenant gets new keys, and `recover` says so, unless the later table is only one version ahead. That version is then the removal itself, and undoing a mistaken removal needs no new keys.

`NewerBackupTest.KeepsATenantThatWasRemovedLater*` required the old key after two later changes. It now rotates that key first, and requires another. `KeepsTheKeysOfATenantWhoseRemoval*` has the old requirement for one change.

## Left open (fixops-6)
If all volumes are restored to before an earlier recovery, the later state in etcd or in a backup is dropped, and keys that it has revoked work again. Its lineage is exactly that of a recovered copy of the cluster,
whose table must neither replace the original's nor invalidate its keys (`CopiedClusterTest.EtcdOfTheCopy*`). Only the operator knows which it is, and no flag asks that yet. No fix was built. The test is `KnownIssueRestoredKey.*`.
