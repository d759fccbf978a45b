# A recovery after a power failure disabled every ACL and rule (reboot-disables-configurations)

**Found by** the independent check of the fixes of recoveries. etcd was lost, the nodes rebooted, and the operator ran the plain `tierq recover` that the error messages name.
All public buckets became private, and all CORS and lifecycle rules were disabled, irreversibly. [2721](2721-a-recovery-without-a-later-backup.md) had accepted this as a cost, but one power failure reaches it, and the operator learned of it only afterwards.

## Cause
A reboot and a restore give a volume another lock alike, and the recovery assumed a restore.

## Options
| Option | Verdict |
|---|---|
| Ignore the locks, as before 2721 | A restore would make a private bucket public again, and revive deleted rules. |
| Name `--volumes` in the status message | A script, or an operator who overlooks it, would still disable everything. |
| **Refuse until the operator passes `--volumes`** | Chosen. Only the operator knows, and each wrong guess is irreversible. |

## Fix
Before it prepares any node, the recovery classifies the volumes with and without their locks. If only the locks would disable a group, it fails with an error that names both values and their effects.
It does not refuse if a backup, a later recovery or an accepted older copy shows a restore in some group, nor before the finalization of an upgrade, when nothing can be disabled.
The first version also refused a backup that was later only in its tenant table, which broke the case leads-3. A table that no volume has is evidence beside the locks, so that recovery proceeds.

## Cost
Such a recovery takes a second command, and the cluster stays stopped until then. That includes a copy of a cluster, and a cluster without any rule or ACL, since the controllers do not read the buckets.
One run still disables unasked: a change of a tenant is committed while all nodes are down, a backup follows, etcd is lost, and the nodes reboot.
The simulated operator, `OperatorMistakes::recover_state`, answers the refusal with `--volumes current`.

## Tests
In `RecoveryWithoutBackupTest`, `DisablesTheConfigurationsOfVolumesUnderOtherLocks` and `KeepsTheConfigurationsOfVolumesThatAreDeclaredCurrent` now expect the refusal and a cluster that stays stopped, and then pass one value each. Both fail without the fix.
`NewerBackupTest.ALaterTenantTableAndOtherLocksShowARestoreWithoutADeclaration` fails with the first version.
On real processes, the check's script gets the refusal, and holds with either value and in its control.
