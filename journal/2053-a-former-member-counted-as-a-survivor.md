# A former member counted as a survivor (operator-4)

**Found by** the independent check of the operator's tools, on real processes. `import --latest` of a node that had been removed long before made lost groups serve again, and 40 of 60 reads returned overwritten values.

## Cause
Any three slots include one of the seven that stored a write. That holds only for the volume that last voted in each slot. The import took the slot from the volume's own map, and never asked who had held it since.

## Options
| Option | Verdict |
|---|---|
| Compare the volume's node with the slot's last migration source | It needs no new state, but a node's first volume passes for its second. It remains the rule for slots that moved before the upgrade was finalized. |
| Store the previous join epoch of every slot | 36 bytes for each group, for good |
| **Store the join epoch of each migration source** | It exists only while the slot is incomplete, which a slot of a lost group is. |

## Cost
Four bytes in each backfill entry. The leader cannot know that a member has never voted, so a slot that was assigned twice after the loss is not restored either. The group must then be abandoned before the import.

## Test
`SupersededVolumeTest.*`, for another node and for another volume of the same node.
