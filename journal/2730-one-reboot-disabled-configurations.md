# One reboot disabled every ACL and rule (one-reboot-disables-configurations)

**Found by** the independent check of the fixes of recoveries, as a regression of [2721](2721-a-recovery-without-a-later-backup.md). The nodes were stopped one by one, a backup was written, etcd was lost, and one volume got another lock.
`tierq recover --backup` then disabled all ACLs, CORS rules and lifecycle rules, although nine of ten volumes were in place. Without the backup, or without the reboot, it disabled nothing.

## Cause
`RestoredVolumes` counts a node as suspect if it lacks the latest epoch that the backup knows. If the backup showed no restore, it cleared the suspects, but did not count them as current.
That had no effect while a group needed a suspect member to be disabled. Since 2721, one other lock supplies that member, and the group then had fewer than three current ones.

## Options
| Option | Verdict |
|---|---|
| Leave it to the refusal of [2731](2731-a-reboot-disabled-configurations.md) | It would ask the operator although the volumes in place already answer. |
| Count every lagging node that is no accepted older copy as current | Beside an accepted copy, a restore is known, so a lagging node may be a snapshot too. |
| **Count them as current if there is no evidence of a restore at all** | Chosen. A backup that shows nothing then has the same effect as none. |

## Cost
None is known.

## Tests
`RollbackTest.NodesThatWereDownDuringTheBackupAreCurrentBesideOneRebootedNode` fails without the fix. The check's script and its control hold on real processes.
