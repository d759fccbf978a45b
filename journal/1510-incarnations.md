# Incarnations instead of guesses about recoveries

**Problem.** A recovered state counted as a descendant of every lower version. Five rules guessed which of those claims were false: reservations,
unreserved recoveries, missed recoveries, foreign stores and unknown stores ([1350](1350-an-unreserved-recovery-won.md),
[1431](1431-nodes-accepted-the-etcd-of-a-copy.md)). Two more merged tenant tables and drains. One volume of a recovered copy still stopped a cluster,
and after `recover` a tenant read another's bytes.

**Decision** (5717e050). A history contains a version only if it has that version's term. A node crosses a recovery only by preparing its random id.
Where the volumes show two histories, the operator chooses. `spec/incarnation.pml` holds in 5.3 million states, and catches six planted bugs.

| Check | 0.6.0 | Now |
|---|---|---|
| Fork campaign, simulator, seeds 1-200: a wrong read | 16 seeds, 14 with the copy's bytes | 0 |
| The same: a serving gateway has a revoked key | 5 | 0 |
| The same: one or two volumes of the copy stop the cluster | 14 | 0 |
| The same: a volume of the copy is changed | 124 | 0 |
| Real processes, 9 nodes, one volume of a recovered copy | Stops; another tenant's bytes | 30 of 30 keys right, no stop |
| Real processes, the copy's etcd under running nodes | Not measured | 30 of 30 right, before and after `recover`; the revoked key fails |

Each seed counts for its first failure. The campaign ran against the libraries of 0.6.0 without its `--incarnation` and `adopt` steps.

**Changes to the first plan.** These were decided by reasoning, and the alternatives were not built.

| Plan | Built | Reason |
|---|---|---|
| Every node that has missed a recovery is adopted | It joins by itself if it is an exact ancestor and a majority has confirmed the state | That is the usual case. The model fails without either condition. |
| Finalization draws an incarnation, and a recovery finalizes | Neither | Exact terms already exclude earlier copies. The id is that of the recovery's first term, which format 3 can store. |
| An incarnation with a quorum wins | The operator chooses whenever two answer | Seven volumes from before a recovery and two current ones look like an original and two volumes of a copy. |
| No removal is inferred | It still is, from members alone | An excluded volume is never prepared, so a wrong `--incarnation` erases nothing on it. |

**What failed.**
- A recovery first kept a diverged volume unless its node was out or had registered since. Seed 26 then read the bytes of an unrecovered copy. It now excludes every diverged minority.
- The leader first marked an epoch as served if all groups seemed to vote when it wrote that epoch. For a second after a cell's failure that is false, and two tests lost a cell. The mark is now the epoch that the voters have stored.

**Cost.** A tenant change needs 7 members of every group, not 5. A diverged minority needs `tierq node adopt`. Salvaging a minority stops the other nodes briefly.

**The guess that the code would shrink was wrong.** Seven inference and merge rules became one test, `has_gone_on_without`, but the lines grew:

| Lines | 0.6.0 | Now |
|---|---|---|
| Selection (`state_recovery`, `state_merge`; now with `node_survey`) | 794 | 735 |
| Detection (`rollback_detector`, `volume_history`) | 240 | 445 |
| Commands and the node's part (`recovery_service`, `node_prober`, `control_replicas`, `volume_adoption`) | 696 | 881 |

**What remains.** A copy that never ran `recover` has the original's id. If the original has written no epoch since, one volume of the copy gives the
same state as a rollback of everything else, in which that volume holds the only current records.

Of the fork seeds 1-1100, all but 587 pass; 1-300 ran on an earlier build. In 587, the volume of such a copy arrives milliseconds after the original has
started without its node, and stops the cluster until `recover`. With two further changes, 587 and the fresh seeds 10001-12000 pass: the leader counts
a voter that has reported no stored map yet (b1b849c5), and records an idle map's served epoch (d673e538), which did not fix 587 by itself.
