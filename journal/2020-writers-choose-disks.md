# A full or failed disk excluded its whole node

**Cases:** core-3, core-9, volumes-3, volumes-10, operations-8, operations-9 and operations-10.

**Found by** the independent checks of the storage protocol, the volumes and the operator's tools of 0.7.0.

**How it showed.** One disk of a node was retired. 4-7% of the writes then lacked rack protection, and 1-9% got 503 after `ok-to-stop` had passed. With one full disk on
each of two nodes, half of the PUTs got 507. The stop check also passed beside a full node, and beside one that the status named as unreachable.

**Cause.** Four places had their own idea of a usable node. The writer drew one disk index per shard, and skipped every node on which that disk had failed. It kept errors and
refusals by node, and never tried a member's other disks. The stop check and `plan` counted every node that was up.

**Fix.** `shard_targets.h` says which disks take shards, and a node counts while it has one. The writer, the restorer, the planner, the stop check, `plan` and the status call it,
each with what it knows beyond the map. A member whose disk is full or has failed takes its shard on another of its disks. It then lacks the shard, so the planner moves its slot as before.

| Question | Options | Choice |
|---|---|---|
| Two full disks in a group | Move all slots of full disks; or write to the member's other disks | The second. It needs no controller and no time. |
| A full cluster | Try every disk; or let the refusal say whether the node has another disk with space | The second. By count, the first sends 1,800 shards instead of 150 for one refused PUT at 150 nodes of 12 disks. |
| How the refusal says that | A new status code; or its message | The message. A gateway of 0.7.0 needs the old code for its 507, and the message of a node of 0.7.0 still means the whole node. |
| A member that is overdue | Use its other disk at once; or from the second time | The second, so that a saturated cluster of nine nodes gets no duplicate writes that it did not get before. Not measured. |
| The stop check in a cluster that is already full | Refuse every stop; or ignore space | The second. The first would block the upgrade of a full cluster. |

**Tests.** `DiskProtectionTest.*`, and the [campaign](2025-the-protection-campaign.md). Six of those tests concern this file and fail without the fix.

**Cost.** `ok-to-stop`, `maintenance` and `rollout` no longer count a full, unreachable or drained node. They learn of a cut link only when the status does, after a few seconds of failed calls.
