# A store without CURRENT or a blob file was opened

## Problem
The independent checks of 0.5.0's disks and storage removed one file from a stopped node. Without `CURRENT`, the first start
failed, and the second deleted every segment and joined as whole. Without a blob file, the node started and reported all
shards as present. In both cases two further losses destroyed objects.

## Cause
`create_if_missing` was always set, so the failing start wrote an empty MANIFEST. The next one found no extents, and took
all values for uncommitted. RocksDB checks at its start that the tables exist, but not the blob files.

## Fix
`inspect_store` runs first, and changes nothing. It lists the directory, and opens the database read-only without its logs.
A database is created only where no log, table, blob file or segment exists. The start is refused if there are segments but no
family of extents, which is what 0.5.0's failed start left behind, or if a live blob file is missing or has the wrong size.
Searching for the same mistake showed a third case: a young store without its only log opened as empty, and deleted its segments too.

| Option | Why not |
|---|---|
| Check after the normal open | `DBImpl::Recover` of 7.8.3 has by then chosen the tables that the MANIFEST does not list for deletion. |
| Write a new `CURRENT` | It would guess the MANIFEST of a directory that is known to be incomplete. |
| Start without the blob file, and rebuild its shards | It can hold records too, and the compaction that reaches it would stop all writes. |

## Cost
A start reads the MANIFEST three times.

## Tests
`DamagedStoreTest.RefusesAStoreWithoutCurrentAndKeepsItsFiles`, `RefusesAStoreWithoutItsOnlyLogAndKeepsItsValues` and
`RefusesAMissingOrShortBlobFile` fail without the fix.
