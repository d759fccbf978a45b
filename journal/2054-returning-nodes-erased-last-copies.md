# Returning nodes erased the last copies of records (L1)

**Found by** the reading behind [1815](1815-the-cases-of-an-unnoticed-rollback.md), which left it as a known issue. The review of 0.7.0 proposed that a node keeps whatever may be the last copy.

## Cause
A former member handed over only confirmed, recent records of a group that could not have been abandoned. It erased all others without asking the group, and their shards too.

## Fix
Keeping every doubtful record needs an expiry, and is of use only if a tool can apply the record. So the rule is: commit what is safe, and keep a record for exactly as long as `tierq node import` would add it.

| The former member's record | Now |
|---|---|
| It is from before `tombstone_epoch`, and the group has an older one. | Handed over. The older record proves that the key was not deleted and purged. |
| It is an unconfirmed plain delete, and the key has no later version. | Handed over. It needs no shards, and a member that has kept its slot applies it too. |
| The group may have been abandoned, or the record is from before a recovery. | Kept with its shards, and named in the log, until the key is written or imported. A key that the group lacks is kept until it looks deleted ([2057](2057-old-keys-of-an-abandoned-group.md)). |

1815 rejected the first rule because every move after a restart of the cluster would look up all records. The node's voted epochs avoid that: only changes since its last vote count.

## What remains
| Case | Why |
|---|---|
| The group has no record of a key from before `tombstone_epoch`, which includes the other stripes of a large object. | Nobody can tell it from a deleted key: see [2055](2055-what-no-import-or-restore-can-decide.md). |
| The record is of an unconfirmed PUT or conditional delete (`KnownIssueErasedRecord`). | Every interrupted PUT leaves the same record. Committing it replaced good objects by ones without shards ([2001](2001-an-import-committed-an-interrupted-write.md)), so the import no longer does, and a kept copy would have no use. Telling the two apart needs markers of collected writes, which were not built. |

## Cost
One lookup for each record of a slot, if seven members have restarted or joined since about `write_timeout` before the node's last vote in that group. A kept record is looked up at each sweep. Neither was measured.
The status does not name kept records.

## Tests
`FormerHolderTest.HandsOverAWriteAfterTheWriteTimeout` and `HandsOverAnUnconfirmedDelete`, which were expected failures, `UnnoticedRollbackTest.AFormerMemberKeepsTheLastCopy*`, and `spec/handover.pml`.
