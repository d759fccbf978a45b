# A slot's move hid the copies that full members had rebuilt on its holder

## Problem
The independent check of the health fixes gave four of 9 nodes new disks without free space, filled four others, and added 9 nodes.
In two runs, 120 and 112 of 1,500 small objects then got 503, while four running nodes had a copy of each. `node remove` accepted those nodes.

## Cause
[Entry 549](549-shards-of-full-members.md) let a full member rebuild its copy on a member without one, and left the record unchanged. Readers derived those
members from the current map, so each move of such a slot hid one copy. The dependencies that stop a removal come from the record too.

## Fix
The full member first adds the location to the record, and writes the copy once a commit quorum has it. Readers, the slot's next holder
and `node remove` then treat it like a writer's substitute. A lookup precedes the commit, so that it adds nothing but the location.

| Option | Why not |
|---|---|
| Commit after the write | A crash between the two leaves a copy that the record does not name. |
| Ask the earlier holders of those slots too | The map would have to keep their backfills while any member lacks any small object. |

## Cost
A lookup and a commit for each member that is tried, and a location in the record even if that member turns out to be full. Without a commit
quorum, the copy waits.

## Tests
`FullMemberTest.RecordNamesEveryRebuiltCopy` fails without the fix. The check's sequence on real processes left all 1,500 objects readable (one run).
