# A recovery without a later backup revived rules and ACLs (J1)

**Found by** the [check of the proofs](2663-the-check-of-the-proofs.md). The proof of [2518](2518-proofs-for-clocks-copies-and-old-releases.md) covers a restore that needs no recovery, but a recovery is a step of the operator at which tierq can act.
On real processes, a private bucket was public again after a restore of all volumes, an empty etcd and `tierq recover`.

## Cause
Only a later backup counted as evidence of a restore. A backup that was taken together with the snapshots is none.

## Options
| Option | Verdict |
|---|---|
| Disable the configurations in every recovery | The loss of etcd alone would make every public bucket private ([2444](2444-revoked-configurations-after-a-restore.md)). |
| Do so if the nodes have restarted | Sound, but it hits every local cluster that loses etcd, and cannot be undone. |
| Do so only if the operator says that the volumes are restored | The default would stay unsafe. |
| **Do so if the volumes are under other locks, and let the operator overrule that both ways** | Chosen |

## Fix
A node already stores the lock under which it has last served, which names the kernel's boot and the directory's inode. A snapshot that is mounted, moved into place or booted has another.
Unless etcd has the selected map, and so the write counts, such a volume no longer counts as current. `--volumes current` states that it is. `--volumes restored` states that none is, and also starts a recovery
that nothing has asked for. The manual's procedure passes it before the gateways start, so it no longer depends on a backup.

## Cost
If etcd is lost, seven members of a group reboot, and the operator omits `--volumes current`, the tenants must store their configurations again. A backup with the volumes' epoch does not prevent that. [2731](2731-a-reboot-disabled-configurations.md) has replaced this cost with a refusal.
So the tests of what a backup shows, in `newer_backup_test.cpp`, now declare the volumes current; `TwoSnapshotsDisableNothing` and `EpochsOfABackup*` fail otherwise.

## What remains
Without `--volumes restored`, a restore goes unnoticed if etcd is restored too (`KnownIssueRestoredBucket.*`), or if each directory keeps its inode number and no machine reboots. The latter includes a file system that gives a new directory the number of the deleted one.

## Tests
`RecoveryWithoutBackupTest.*`, whose two `Disables*` tests fail without the fix. On real processes, the bucket stays private with an empty etcd, and with a restored one and the option. After the loss of etcd and a restart of all processes, it stays public.
