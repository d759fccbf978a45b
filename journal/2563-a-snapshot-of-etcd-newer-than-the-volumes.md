# A snapshot of etcd that is newer than the volumes (operations-4)

**Found by** the independent check of the operator's tools. A whole cluster was restored, and etcd's snapshot was 2 s later than the volumes'. Most nodes waited as older copies, the status said only that they were down, and `recover` had nothing to do.

## Cause
The check for older copies is right that these volumes lack writes, but it had no exit for the case that no better volume exists. It also admitted the first four members of each group, which gives up their records,
because it counted as current every node that was up in the restored map.

## Options
| Option | Verdict |
|---|---|
| Admit the copies by themselves when most nodes have one | Snapshots that were mounted by mistake look the same, and the check exists for them. |
| Stop the cluster, as for a rollback of etcd | Other cells may serve, and mounting the right volumes should be enough. |
| Let `recover` only forget the write counts | It misses the other two signs: a restart between the snapshots, and a witness's count. |
| Let `recover` accept the waiting copies (chosen) | It is an explicit act, and it gives up no more than the documented recovery on an empty etcd. |

## Fix
- A member counts as current only once this leader has its report, so no copy is admitted on the word of a restored map.
- `OlderCopyTable` tracks the waiting nodes, and the status names them. If they hold over two thirds of the slots, the status fails with that text.
- If five members of a group wait, `recover` runs. It takes the nodes' map, since etcd's may have moved slots since, and etcd's later keys. For each accepted volume the map names a process id with the volume's tag, which no process ever had. That one value answers all three signs.
- A group with seven such copies is marked like an abandoned one, so that revoked ACLs and lifecycle rules do not return.

A first criterion was "the group cannot get five sources". It would have let one old copy pass for a survivor beside six emptied members, so only waiting copies count.

Snapshots that were taken one stopped node at a time (tools-5) are older copies by the newest volume's map. If the backup shows that *all* volumes were restored, the recovery accepts them at once.
Otherwise the status names them afterwards, and a second `recover` accepts them. The first does not, because nobody has told the operator yet that it would give up writes. The test is `NewerBackupTest.ServesFromSnapshotsThatWereTaken*`.

## Tests
`NewerEtcdTest.*`. Two of them guard the refusals: the current volumes serve again without a recovery, and no recovery accepts four copies. `test_a_cluster_starts_from_staggered_snapshots` runs real processes.

Five tests of the witnesses expected that four of seven copies are admitted beside two current volumes. They now expect that none is.
