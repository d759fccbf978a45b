# Four holes in the fixes of restores and rollouts (fixops-1 to fixops-4)

**Found by** the independent check of those fixes, on real processes. All but a part of the third were regressions.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | etcd was rolled back, and most nodes started on snapshots by mistake. The `recover` that the status asked for accepted them, and reads were stale. | Any recovery accepted the waiting copies, although the status had named only etcd. | Only a recovery that has stopped the cluster for those copies accepts them. The log's evidence records that. |
| 2 | Revoked public ACLs returned after a restore with a backup from an outage. | The backup had the last epoch in which *every* group served, which stands still while one lacks a majority. | It has the epoch that each node has stored. A volume with a lower one was certainly restored. |
| 3 | The same beside empty or silent members, or beside one current volume. | Every member that was no waiting copy counted as current, and the highest epoch of any volume cancelled the backup's evidence. | `RestoredVolumes` decides per group. Once any volume is known to be restored, a group needs three members that answer, are neither copies nor joining, and have the latest stored epoch. |
| 4 | The operator killed the process that a late rollout named. The command went on, and later stopped a third node. | That process was the new outer shell. | The message names the command's own process. If the outer shell has left no exit code, the rollout waits for every process of its session. |

For the second, the check suggested the highest epoch of any node. That alone would take the absence of that one node for a restore, and disable configurations again without one.
For the fourth, forwarding signals would not cover SIGKILL, and always waiting for the session would never end after a command that starts a daemon.

0.7.0 skips the new field of a backup. For its own backups, the served epoch is still the evidence. A real controller of 0.7.0 took over beside a rollout's maintenance, and recovered from such a backup.

After these changes, seeds 1 to 40 of the campaign's parts `forks`, `volumes` and `partitions` passed, and so did the earlier cases of lost tenants, ignored backups and undeclared volumes.
If a node that was added after the snapshots keeps its volume, the restore still takes a second `recover`, which the status asks for.

## Tests
`NewerEtcdTest.ARecoveryFromARollbackOfEtcdAcceptsNoOlderCopy` and `*MembersDoNotCountAsCurrent`, `NewerBackupTest.ShowsTheRestore*` and `TwoSnapshotsDisableNothing`, `CliTest.RolloutWaitsForACommandWhoseOuterShellWasKilled`.
