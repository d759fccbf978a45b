# A snapshot passed for a node's last state (J13)

**Found by** the proofs of [2055](2055-what-no-import-or-restore-can-decide.md). `import --latest` of a snapshot made a lost group serve overwritten values, although the leader had heard of later writes of that volume.

## Fix
When a node goes out or gets another volume, the map stores its last process and that process's write count. A volume of the same process with a lower count restores no slot. Its records and shards are still imported.

**The first version (7b1d73f0) failed.** It compared all copies with the same store id, which also exposes a snapshot from before a restart. But after a restore from snapshots, the replaced volumes have that id and a lower count too.
They could no longer restore a lost group: `AmbiguousTenantRestoreTest.*` and `LateImportTest.RestoresTheGroupsWithout*` failed. Such a volume has the stored map and the process of a snapshot from before the restart.

## What remains
A snapshot from an earlier process, for that reason. And one that lacks only writes that no leader has heard of (`KnownIssueImport.ASnapshot*`): every process then has the state of a run in which the node crashed at the snapshot, and there the import must succeed.

**Cost.** 16 bytes for each node in the map, from the finalization on.

**Test.** `ImportOrderTest.ASnapshotThatIsDeclaredLatest*` was an expected failure. It now also requires that the true last volume restores the group.

`SplitTest.VolumesFromBeforeASplit*` had declared snapshots of the last processes to be the latest, which is now refused. It restarts the nodes after its snapshots, and keeps its assertions.
