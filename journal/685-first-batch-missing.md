# A start erased a store that had lost its first batch

## Problem
The independent check of the storage fixes damaged a node that had not been restarted since its creation: its MANIFEST lost the first
flush, or its first log was missing. The start deleted all tables and segments, and the node then exited because its store was empty.
Putting the file back did not help. 0.5.0 had kept the segments.

## Cause
[The replay ends at the first missing batch](534-gaps-in-the-log.md). If that is batch 1, the recovered state is an empty store, so
RocksDB deleted the unlisted tables and the value log all segments. `inspect_store` guarded against this only by the names of the files:
any log or table counted as a copy of the keys.

## Fix
The inspection reads the first batch of the logs. If the MANIFEST lists no table and that batch is not batch 1, the start is refused,
provided that a later batch, a table or a segment shows that the store had data. This includes a first batch with a flipped bit and
a log of length 0, which the check had not tried.

| Option | Why not |
|---|---|
| Refuse only if a later batch is found | The replay also ends at a damaged first batch, and the segments would still be deleted. |
| Refuse every log without a valid batch | A power loss during a new node's first write leaves that. |
| Open the store, and keep the segments | RocksDB would still delete the tables and ignore a restored log. |

## Cost
A store whose very first batch has a large value, and which crashes before that batch is durable, is refused too. A node's first batch is small.

## Tests
`DamagedStoreTest.RefusesAStoreWithoutItsFirstLogAndKeepsItsFiles`, `RefusesAManifestWithoutItsFirstFlushAndKeepsItsFiles` and
`RefusesAStoreWithValuesWhoseFirstBatchIsDamaged` fail without the fix. `RecoversNoCommitAfterAMissingLog` had used such a young store, and so had
expected the erasure. It now flushes one value first, and also checks that this value survives.
