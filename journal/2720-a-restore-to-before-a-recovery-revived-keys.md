# A restore to before a recovery revived revoked keys (fixops-6)

**Found by** the independent check of the fixes of restores. [2574](2574-a-kept-tenant-had-its-revoked-keys.md) left it open. Snapshots, a recovery and a rotation of keys were followed by a restore of all volumes. After the next recovery, the old key read the tenant's objects.

## Cause
The recovery dropped a state of an incarnation that the volumes never had, because a recovered copy of the cluster has the same lineage.

## Options
| Option | Verdict |
|---|---|
| Take the later table | A copy's keys would open the original. |
| Refuse until the operator says which it is | It refuses a recovery that works today, and both answers are easy to give wrongly. |
| **Keep only the keys that both tables have** | Safe in both runs. |

The two runs need not be told apart, which 2574 had assumed. They are alike only if the other state *descends* from the volumes: its recovery has found their last epoch. An original that has run since it was copied has a later one, and keeps its keys (`CopiedClusterTest.EtcdOfTheCopy*`).

## Fix
A descendant revokes every key that it lacks. A tenant whose primary key it has replaced, or that it has removed, gets new keys. The buckets' configurations are disabled too, since the volumes may be snapshots.
A backup counts so only with `--volumes restored`, so that a copy's backup is still refused, and the refusal names that option. With it, the volumes may also have served since the restore, and the backup supplies the settings.

## Cost
A tenant that has rotated its keys since the snapshots needs a third pair. An idle original that is recovered on its copy's etcd loses the keys that the copy has revoked, unless the operator passes `--volumes current`.
A recovery before the finalization of 0.7.0 has recorded no earlier history, so its state is no descendant. `spec/incarnation.pml` does not model the revocations.

## Tests
`EarlierIncarnationTest.*` replaces `KnownIssueRestoredKey`, and its two tests of revocations fail without the fix. `RestartedSnapshotTest.*` covers volumes that have served. The check's script and its control hold on real processes.
