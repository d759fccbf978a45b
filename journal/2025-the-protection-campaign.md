# The protection campaign

**Problem.** The bugs of [2020](2020-writers-choose-disks.md) and [2021](2021-domains-that-the-status-did-not-name.md) had passed the parts `racks` and `zones`. Those have one disk per node, equal domains, no drains and no stop check.

**The part `protection`** draws one of ten topologies, as racks or as zones, and four faults: a failed, retired or full disk, a drain, or a cut link of the gateway. It checks three things.

| After | Check |
|---|---|
| Each write | It has succeeded. If the nodes allow it, it has six shards outside every domain. |
| Each status | By the shards on the disks, every object survives each domain that is not named, and any two nodes if the redundancy is full. The run ends with the loss of the worst such set, and reads and writes every key. |
| A passed stop check | The nodes stop, and all reads and writes succeed. |

Losing a set after every status would end a run at its first one, so the disks are inspected instead, for all sets.

**Without the fixes**, its first version failed 24 of seeds 1-40 that passed with them: refused writes, writes without protection, and a domain that was not named. No seed seemed to show core-2 by itself, because the moves
ended too soon. Drains now have slow reads, and with only that fix undone, 1 of seeds 1-100 fails.

**Two mistakes of the checker** failed 7 of 60 seeds with the fixes. It ignored a detached disk after the node's replacement had brought it back, and took a node for live before the gateway had connected to it again.

## Bugs that it found after those fixes

| Seeds | How it showed | Cause | Fix and test |
|---|---|---|---|
| 2 of 500 | Writes got 503 after a passed stop check. | The eighth node was drained, and its link was cut. No gateway calls such a node, so none reported that. | The check counts only nodes with slots. `StopCheckDoesNotRelyOnADrainedNode*` |
| 1 of 500 | A write lacked rack protection, although the nodes allowed it. | Substitutes for two late members had taken the spare nodes, and then a third member was silent. | The writer gives such a shard to its member after all, which frees the substitute. It already did so for the eighth shard. `SubstitutesOfLateMembers*`: 46 of 200 writes lacked protection without it. |

The second fix makes such a write wait for the late member.

**Result.** Seeds 4001-4500 pass.
