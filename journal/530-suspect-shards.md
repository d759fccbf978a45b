# A failed read erased an intact shard

## Problem
The independent check of 0.5.0's disks found this by reading the code, and showed it on real processes. For a few seconds,
the devices of all nodes failed reads, or the directory above their data had another name. Each of 64 objects that a client
read meanwhile was lost for good.

## Cause
`DiskArray` erased a shard after one read that returned `kDataLoss`, since erasing was how it started a repair. `EIO` and
`ENOENT` both became that code. A GET tries every holder, so one request erased a whole stripe.

## Fix
The shard gets a *suspect* mark in its catalog entry. Lookups and the inventory count it as missing, so repair begins as
before, and the replacement overwrites the entry and frees the old extent in one batch. The collector still lists it.

Repair and reads send `LocateShard` for a stripe that has too few shards. A holder that is asked for a suspect shard reads
it again in the scrub class, and stores it again if it verifies. That covers substitutes and earlier holders too, and needs
no index of suspects. The value log also opens its files relative to a descriptor of the directory.

| Option | Why not |
|---|---|
| Repeat the read before erasing | Any number of attempts can end before the fault does. |
| Ask the other members whether the stripe can be rebuilt | They answer from their catalogs, and fail the same reads a moment later. |
| Marks in memory | A restart would report the shard as present until the next scrub. |
| Remove only the mark after a good read | That put can follow an erasure which is not yet durable, and leave an entry without data. |

## Cost
Storage format 3, because 0.5.0 would count a marked shard as present. A verified read costs one more get of the catalog,
and a rebuild one more read of the damaged shard. A transient error causes a rebuild or a rewrite of the shard.

## Tests
`SuspectShardTest.TransientReadErrorsOnAllNodesLoseNothing` and `SuspectShardsAreMissingAfterARestartUntilTheyAreReadable`
fail without the fix, as does `DamagedStoreTest.ReadsValuesWhileTheDirectoryHasAnotherName`. Their first version made 200
reads time out while every member retried its repairs, and took 40 s.
