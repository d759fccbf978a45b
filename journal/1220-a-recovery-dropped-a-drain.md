# A recovery dropped the drain of a leader that was cut off

**Found** by reading the code; journal 941 left it open.

**Symptom.** Two controllers lead on copies of one etcd. The one with three of twelve nodes cannot connect to the other eight, and acknowledges the drain of the
dead node. After `recover`, that node is not draining. On real processes, pausing the eight and restoring etcd showed the same.

**Cause.** That leader cannot tell the eight from lost nodes, so it must take the drain. The recovery selected the other history, and took nothing from this one.
Where it merged the maps of two cells, it dropped the drain of the other cell's node too.

**Fix.** The recovery applies the operator's changes of nodes that only another history has. The maps alone do not show those: a node that is draining in just one
may have been undrained in the other. So the epoch of each such command gets a term id of its own, which is even and names the node. Nodes of 0.5.0 store the lineage,
although they could store no new field of the map. If both histories have a command for one node, their order is unknown, and the selected one wins.

**Limits.** A node of the other history must answer, which only `--allow-missing-nodes` or a node that is out can prevent. A leader of 0.5.0 marks no command. As after
any recovery, the node is no longer given up.

**Cost.** Two terms of the lineage, 32 bytes, per command, whose id has 46 random bits instead of 63. A command that failed as committed may now outlast a recovery.

**Tests.** `TwoLeadersTest.RecoveryKeepsTheDrainsOfBothLeaders` and `CellRollbackTest.MergedMapHasTheDrainsOfBothHistories` fail without the fix. The other three
`TwoLeadersTest`s check that no undrain is undone. They first replaced `KnownIssueCopiedEtcd`, but the independent check of 109e23d3 found them less strict: until a
recovery the other leader lacks the drain, and the limits above lose it for good. So that test, which still fails, and a narrower known issue are back.

**Fewer than nine nodes.** That check also drained three of twelve nodes in each history, so that six were draining after the recovery, which `drain_node` would refuse.
No data was lost. This stays, because the same check in `copy_drains` would drop acknowledged drains. A slot that has no destination stays on its draining node.
