# Revoked configurations returned after a restore (J1)

**Found by** the independent check of [2049](2049-revoked-configurations-returned.md), which left two cases open.

## A restore of the whole cluster
A recovery ignored the evidence that it had: a backup whose map is newer than that of every node. It now sets `abandonment_epoch` in all groups, which means that a record from before it may be an earlier state of its key.
That also starts the audits for incomplete objects, which snapshots of different moments can cause.

| Option | Verdict |
|---|---|
| Disable the configurations in every recovery | The loss of etcd alone would make every public bucket private. |
| Require that the backup's `tombstone_epoch` has passed the volumes | It is certain, but misses every snapshot of the last `write_timeout`. |
| **Any later epoch in the backup** | It errs only if etcd is lost before the backup's last epoch has reached any node, and then deletes and publishes nothing. |

The manual's procedure now restores only the volumes, and recovers with the latest backup. That also keeps revoked access keys revoked.

**What remains.** Without a later backup, every process has the state that it would have after a power loss, so no rule can act (2049). The same holds if no epoch has passed since the snapshots.

## An abandonment before the finalization
The epoch cannot be stored yet, because it is part of the group epoch, which a node of 0.7.0 would compute without it. So the command now requires the finalization, as it did after the upgrade from 0.6.0.
Setting the epoch at a later finalization was the other option, but a rule deletes within minutes. A leader of 0.7.0 still accepts the command.

**Cost.** An operator who loses a group during an upgrade must finish that upgrade first, and cannot return to 0.7.0.

## Tests
`RecoveredBucketTest.*` and `UnfinalizedAbandonedBucketTest.*`. On real processes, a deleted rule was enabled after such a restore before the fix, and disabled after it.
