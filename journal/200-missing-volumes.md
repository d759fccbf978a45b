# A missing volume is not a new disk

## Problem

Nine real nodes, 40 objects. With five data directories moved aside for one start, version 0.3.0 lost every object for good.
Three rules combined: an empty directory was taken for a replaced disk; the returning store had "another" store id and
got a new tenure too; and the sweeper erased the records of ended tenures at once. No group had five sources again.

## Options

| Option | Outcome |
|---|---|
| The node refuses a directory that does not exist | Not built. A failed mount leaves the mount point, and a node cannot know that it has run before. |
| The controller refuses unused storage for a known id unless it is declared | Chosen. By itself it fixes the case above: `cluster up` fails in 2.0 s with the reason, and 40 of 40 objects are readable afterwards (real processes). |
| The declaration as a flag or config key only | A flag that stays in a unit file accepts the next failed mount, and a crash before registration forgets one that does not. So it is a file on the new volume, and the flag, which writes it, is refused once the store is used. |
| Earlier store ids in the map | Would change the log's format. Not needed: the store has its last map (journal 201), and names its own tenures. |
| A returning store always resumes its tenures | Unsafe. If the replacements voted, five returning stores are five rollbacks, and seven sources can all lack a write (`spec/returning_store.pml`, `ALWAYS_RESUME`). |
| It never does | With 7 or more replaced, the group never catches up (`NEVER_RESUME`). |
| It does where the group cannot catch up without it | Chosen. The records of an ended tenure stay while the map lists the node as a source. |

## Wrong guesses

- "Resume with fewer than 3 other sources, since 3 or 4 can restore a group." With 13 simulated nodes and 6 replaced, groups
  stayed without a quorum: restoring from so few needs every other slot to be given up, and some had been moved to other nodes. The rule
  now asks the same question as the merge.
- "A replacement that cannot catch up holds nothing." 2 of 600 campaign seeds lost a key. A write had looked up its
  version before all volumes vanished, stored its shards on the replacements, and retried its commit until the volumes
  were back. A declared disk now takes no shard until it has caught up in some group. Recounting shards between commit
  rounds would cover more, but could change the locations of a record that some members already hold.

## Left

Data that only replacements held is lost with them if more than two are swapped back at once. That is the loss of three disks.
