# What erases data, and on what evidence

**Problem.** Version 0.5.0 erased intact shards after one failed read, a live tenant after a stale backup, and open uploads after
one wrong clock. So every place that erases, truncates, overwrites or aborts was listed, by searching the sources for the
storage's erasures and for deletes of keys. A failed read, a missing reply, an absent file and one wall clock are no evidence.

## Records and shards

| Place | Evidence |
|---|---|
| `RecordService` replaces a record | A higher rank. An equal rank only gains locations. |
| `GroupMerger` erases a deleted key's record | It predates `tombstone_epoch`, and sources that cannot all be rolled back lack it. |
| `GroupMerger` drops an abandoned record | At most 2 members hold it, 5 lack it, and the node has not voted in this epoch ([575](575-interrupted-write-outranks-later-ones.md)). |
| `TombstonePurger` | Every node has merged after the tombstone's epoch expired. |
| `Collector`, on a writer's release | A commit quorum holds the new record; then `collection_delay` and no pin. |
| `ConditionalWriter` discards its shards | It never proposed, or another record won its position. |
| `KeyReviewer`, an overwritten shard | A confirmed higher record in the current group epoch. Just after a restart, instead of the delay: every member that is up has answered that it has collected the version ([585](585-pieces-deleted-under-a-reader.md)). |
| `KeyReviewer`, an abandoned shard | All nine hold another version, and the write has expired at all nine. |
| `KeyReviewer`, a shard on a substitute or earlier holder | Every member has verified its own. |
| `PieceCollector` | The head is outranked or has expired at all nine, and every member that is up has answered. |
| `erase_ended_tenures` | The map has another tenure, and the node is no source of a backfill. |
| `DiskArray`, after a failed read | Erases nothing; the shard is marked as suspect. |
| `ShardStore` writes over a shard | The new bytes match the writer's checksums. The old extent is punched after the commit. |

## A node's files

| Place | Evidence |
|---|---|
| `ValueLog` punches a hole | A committed `E` entry, and a synced `RELEASED`. |
| `ValueLog` removes a segment | The committed summary counts no value, and the file has no data block. |
| `ValueLog` truncates at a start | The bytes lie after `T` of the recovered state, so no key names them. Never without that state. |
| RocksDB's recovery and the filter of commit gaps | A wrong checksum, or a gap in the commit numbers. The node then catches up as an old disk. |

## S3

| Place | Evidence |
|---|---|
| The parts' collector | Quorum reads: the upload's key is gone, and then the object's manifest lacks the parts. |
| An upload expires | Its key is unchanged for 7 days of monotonic time; the delete is conditional. |
| An upload is closed | Its manifest has applied, or can no longer apply. |
| An object or upload of an earlier bucket | The bucket's record, read after the object's; conditional on that version. |
| DeleteBucket | Empty after its mark and the leases; conditional on the mark. |

## The control plane and commands

| Place | Evidence |
|---|---|
| `TenantRemover` | A removal in the log, for an id that the table lacks, with no rollback recorded. A recovery takes removals only from a table that the nodes confirm. |
| A disk's tenures end | `check_store` admitted other store ids: declared, or a predecessor while there is redundancy to spare. |
| A backfill's source is forgotten | The new holder is complete, or the draining source has answered that it lacks every key that is still missing. |
| `node remove` | No slot and no dependent member, and every member has merged since the node went down. |
| A node's copy of a feed | A descendant that is at least as new. |
| `recover` replaces the state | Recorded evidence of a rollback, and the operator's command. |
| The log's snapshot; `backup` | Older entries go in the snapshot's transaction. A backup replaces its file only from a confirmed state. |
| `cluster restart --empty-disk` | The operator's command; never the only etcd member, nor in a copy of a running cluster. |
