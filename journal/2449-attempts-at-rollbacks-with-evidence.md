# Three attempts that failed (L2, J9, and a slot that was emptied twice)

Each was built, run in the simulator and reverted. The bugs stay in the [known issues](../docs/known-issues.md).

## L2: more evidence of a rollback (55e45187)
It built two options that [1815](1815-the-cases-of-an-unnoticed-rollback.md) had only argued. Together they fix two of the six tests of `KnownIssueRollbackEvidence`.

| Change | Fixes | Breaks |
|---|---|---|
| A gateway keeps each group's last write for good | `.AGatewayReturnsNoOlderValueLongAfterItsWrite` | `LastWriteTest.AGatewayDoesNotUndoTheRestoreOfAClusterLongAfterItsWrite`: J9 then reaches writes of any age. After a power loss, each thread would also replay a write in every group that it has ever written. |
| Restarted members wait 2 s for gateways, not 250 ms | `.NoReadIsStaleIfTheWritersGatewayReturnsWithinTwoSeconds` | None of the 73 tests that I ran. But each restart of seven members then lasts over 2 s, the most that `reservation` excuses, and a gateway that returns after 2.1 s has the same fault. |

The other four cases were not attempted. They need a copy per read, a durable mark, markers of collected writes, and a pause at each late start.

## J9: 503 instead of a replay (5e2408b4)
[2055](2055-what-no-import-or-restore-can-decide.md) suggested that a gateway answers 503 while its last writes are missing, until the operator chooses. The attempt only reads those keys, and blocks the group at that gateway until five members have them or the gateway restarts.

A restored cluster then stays unchanged, but the 503 protects only that gateway. After an accidental rollback, every other gateway returned the older state:
`UnnoticedRollbackTest.AnotherGatewayReadsADeleteThatItsWriterReplaysAtOnce` and `LastWriteTest.AnotherGatewayReads*` failed, and four more tests of that suite no longer got their value. Seeds 1-100 of `--part volumes` did not notice.
So the refusal has to be stored on the members within the 250 ms before they vote, beside the older record and its shards, with a command that ends it. That is a new state of a record, and was not built.

By the code, the trigger is narrower than it was listed. A gateway with a later map epoch than the restored etcd stops the cluster until a recovery, and a recovery makes it drop its writes.
So the replay needs snapshots from the gateway's current epoch, or volumes that are restored without etcd and go unnoticed. The manual's procedure now [includes a recovery](2444-revoked-configurations-after-a-restore.md).

## A slot that was emptied twice (6701d290)
**Found by** the independent check of the import fixes, as a lead. If a lost group's node gets a second empty volume, `import --latest` refuses the volume that really was the slot's last: `KnownIssueImport.RestoresASlotThatWasEmptiedTwice`.

The attempt kept the join epoch of the first volume while the slot is incomplete. That restores the slot, but the volume in between can have voted without any controller hearing of it.
The group then served an overwritten value: `ImportOrderTest.AVolumeWhoseSuccessorHasVotedDoesNotCountAsASurvivor`.

The map would have to record that the group was lost for the whole time of that volume. Until then, three other volumes restore the group, or an import after its abandonment does.
