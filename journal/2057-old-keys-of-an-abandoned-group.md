# An import restored no old key of an abandoned group (J5)

**Found by** the attempt to prove J5 unavoidable ([2055](2055-what-no-import-or-restore-can-decide.md)). The manual says to import a lost volume that turns up after an abandonment.
If the group had no survivor, that import reported success, and skipped every key from before `tombstone_epoch`, which is nearly all. A node that returned with such a volume erased them.

## Cause
Every member has had such a record, so its absence counts as a deletion. An abandonment makes that false.

## Options
A missing key was either lost, deleted before the loss, or deleted since.

| Option | Verdict |
|---|---|
| Import every missing key from before the abandonment | An old volume would revive all keys that were deleted since its time, and a late import those that the tenants deleted afterwards. |
| Require that the volume has voted since the present `tombstone_epoch`, as a merge does | It needs no new state, but that epoch jumps at the first sweep after the abandonment. |
| **Store `tombstone_epoch` at the abandonment, and require a vote since that** | The volume then has the earlier deletions. The group has the later ones until `tombstone_epoch` passes the abandonment. |

## Cost
Four bytes for each abandoned group in the map. A returning node keeps its records and shards of such a group for `write_timeout`.
The rule needs `--latest`, because a volume that missed one of the last deletions before the loss revives that key, as a survivor does.

## Two faults of the first version (fiximport-1, fiximport-2)
The independent check of the import fixes imported all nine volumes, of which one had missed 20 deletions, and all 20 objects returned. The rule took only live records, so the eight volumes added no tombstone.
It now takes tombstones too. The group purges them only after `tombstone_epoch` has passed the abandonment, which also ends the rule.

The rule also bypassed the check for [interrupted writes](2058-an-import-skipped-writes-of-0-6-0.md). One on the first volume was committed, and outranked the acknowledged value of the other eight, whose object was lost if the write's shards had been collected.
Both came from a second way into the import that skipped a step of the first, and from tests that imported one volume. The check now applies to both ways, and two tests import volumes that disagree.

## Left open
Once `tombstone_epoch` has passed the abandonment, the import skips old keys and still exits with 0. The tombstones of buckets and uploads are never imported (J13).

## Tests
`AbandonedKeyTest.*`.
