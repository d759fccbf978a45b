# RocksDB recovered a state that the store never had

## Problem
The independent checks of 0.5.0's disks and storage damaged RocksDB's files on a stopped node:

| Damage | Result |
|---|---|
| An older log is missing | The catalog listed shards without extents. The status was healthy, and two more losses destroyed at least 95 of 300 objects. |
| The MANIFEST lost its end | The node had 460 of 1,803 records, but its digests agreed with the others', so no merge restored them. |
| A bit flips in an older log | No start succeeded: "SST file is ahead of WALs". |

## Cause
Catching up repairs any earlier state of a store, but these are not earlier states. The extents were flushed rarely, so an old log
was their only copy while the catalog was in a table. And RocksDB replays a later log without noticing that the one before it is
gone. The counters in that log then include the lost records.

## Fix
`atomic_flush` keeps both families at the same batch. Each batch stores its number. A start reads the number that the tables have,
and `CommitGapFilter` ends the replay at the first batch that does not follow it. What remains is an old disk, which the protocol
handles, and [the check of the extents](533-values-missing-at-start.md) covers the holes punched since.

A store of format 2 may already have such a gap. Its first start therefore counts its records again, which makes the digests true,
and the scrub and audit that follow find the shards. The audit also counts each group's records, and corrects a summary that is wrong for
any other reason. It can do so only if the group did not change meanwhile; until then, that group is compared by pages.

| Option | Why not |
|---|---|
| `track_and_verify_wals_in_manifest` | It refuses the start instead of catching up, and a MANIFEST that lost its end has lost those entries too. |
| Keep the later log, and recount | An entry there can name an extent beyond the recovered end of the value log. That space is reused, and would then be punched. |
| RocksDB's sequence numbers | The MANIFEST has the last one at the time of its edit, not the last one that was flushed. |

## Cost
One more put per group, and a small table of extents with each flush. The batches after a gap are dropped and fetched from the other
members, as those after a flipped bit always were. On tmpfs and a loaded machine, a group of one small write took 8.0 and 10.7 µs of CPU
time in two runs, against 7.5 and 7.2 µs; for larger groups the runs overlapped.

RocksDB's later `HISTORY.md` lists faults of `atomic_flush` after an I/O error. `KeepsEveryCommitIfTheFlushOfEitherFamilyFindsNoSpace` covers a
table that cannot be written. One entry, a leak or crash in the automatic flush, may concern a log that cannot be created; that was not tried.

## Tests
`SuspectShardTest.AuditCorrectsTheCountersOfAGroupThatLostARecord`, `DamagedStoreTest.RecoversNoCommitAfterAMissingLog` and
`FlushLeavesOneLog` fail without the fix. The last first failed with it too:
it closed the store as soon as one table existed, which abandons an atomic flush.
