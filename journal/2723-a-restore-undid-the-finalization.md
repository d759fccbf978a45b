# A restore undid the finalization, and revived an ACL (restore-across-upgrade)

**Found by** the independent check of the operator's tools. A finalized cluster was restored from snapshots of 0.7.0, and recovered with a fresh backup. It was no longer finalized, and a private bucket was public again.

## Cause
A recovery takes the volumes' map, and can disable configurations only in a finalized one, because a node of 0.7.0 computes the group epoch without `abandonment_epoch`.

## Fix
If some group's volumes may be snapshots, the recovered map gets the format of the latest state that continues their history, in a backup or in etcd. A backup that has diverged counts only with `--volumes restored`, because it may be that of a copy on which the upgrade was tried.

## Cost
Such a recovery is no way back to 0.7.0. For that, restore etcd with the volumes, and run that release.

## What remains
If no state is finalized, the configurations return, and `recover` does not say so. To finalize then would end the return to 0.7.0 without the operator's consent.

## Tests
`UnfinalizedSnapshotTest.*` fails without the fix. The check's script and its control hold on real processes.
