# A drain beside lost objects flapped, and could wait for ever

**Found by** the independent check of 0.6.0, and by `LostObjectTest.DrainEndsIfTheLostObjectsAreOlderThanAnExpansion`, which failed for one seed in five
([1710](1710-confirmation-and-replay.md)).

**Cause.** A member lists its lost keys again every second or two, in case a shard has come back. For the length of that pass it reported its group as
unlisted, and its substitutes as needed. The controller concluded that the member might depend on any node. So a drained node's count of slots rose from 0 during
each pass, and a drain ended only at a heartbeat in which no group was in a pass. With many such groups there is none. The jitter of 1710 only made that moment likelier.

| Option | Result |
|---|---|
| Longer pauses | Not built. They delay the repair after an import, and leave the flapping. |
| The controller remembers a count of 0 | Not built. A later write can make the node needed again, and only the member knows. |
| Ignore what the pass's scan lists, and end the result on any other finding | Not built. The repairer, the dirty-key checker and the audit also check lost keys, and the result would end each time. |
| **The member remembers the versions that it found lost, and keeps its result until it finds anything else** | Chosen. A pass that finds nothing new then counts as part of the pause, during which the result was already trusted. |

The result ends when another key or version lacks its shard, when a lost key is restored, when a repair fails or finds a possible copy, and when a node or the group changes.
It is not reported while the member needs a merge.

**Wrong guess.** The first version also ended the result when a lost key was deleted, which seemed rare. A longer run flapped after 80 s, when 36 lost keys went away
together, probably by the collection of replaced objects. `*WhileLostObjectsAreDeleted` fails with that version.

**Limit.** The member remembers 4,096 versions in each group, the bound of its list of missing shards. Beyond that it behaves as before, so the jitter stays. `KnownIssueLostObjects.*` shows that.

**Tests.** Without the fix, `SlotCountOfADrainedNodeStaysZero` saw 1 slot after 1.2 s, and the test above saw 6 after 0.3 s.

## Maintenance beside nodes that have just stopped
`ok-to-stop` waited for a heartbeat of every node, but `node maintenance` judged the map, in which a stopped node stays up for a second.
The check could have gone into the command, as in `rollout`. It is in the controller instead, so that every client gets it.
`MaintenanceTest.RefusesANodeBesideTwoThatHaveJustStopped` fails without it.
