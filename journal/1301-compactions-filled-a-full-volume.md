# Compactions filled the volume of a full node

**Found by** the independent check of 0.6.0, on real processes with no fault.

**How it showed.** Clients filled 11 volumes until 507, with an index of 570 MB per node, and then deleted objects. The stores failed 56 times for lack of space,
and 27 times in a second run. One node stayed failed with 41 MiB free.

## Cause
The reserve of 256 MiB assumed small compactions. In the source of RocksDB 7.8.3:

| Fact | Effect |
|---|---|
| `max_compaction_bytes` defaults to 25 tables, 400 MiB here. It does not count blobs, or bound a compaction of level 0. | A compaction was larger than the reserve. |
| The free space is checked only after an error. | It took the last block, the log's append failed, and the reopened store began it again. |
| With `atomic_flush`, a compaction's soft error fails the next flush. | All writes stopped, even if there was space for them. |
| A write that level 0 has stopped fails with Incomplete, not NoSpace. | It counted as a lost write, after which a node never reopens. Found by reading the source. |

A failed node also waited for 64 MiB, four times its logs, and frees nothing while it waits.

## Fix
`max_compaction_bytes` is 48 MiB, and no new blob files are written. `CompactionSpaceGuard` fails a compaction before it fills the volume, hides that error until
writes have stopped for it, and delays writes while level 0 might outgrow the free space. A stopped write reports the lack of space, and a node reopens with 32 MiB.

The first version relied on the soft error, and kept the blob files. With 1 GiB of 8 KiB values and 200 MiB free, overwrites failed it within seconds. Without blob files they did not.
`SetMaxAllowedSpaceUsage` was rejected: it sizes a compaction by its inputs, though deletes shrink the output, and a stopped write would wait forever.

## Cost
Compactions copy values of 2 to 16 KiB, which also share the block cache with other records. That was not measured. A postponed compaction repeats its I/O each second.
Blob files of earlier versions are still moved without a bound, once. A node that has less than 32 MiB left still needs space from outside.

## Tests
In two reruns of the case, no store failed, no request got 503, and no volume had less than 74 MiB free.

`CompactionSpaceTest`, of which five cases were seen to fail without the fix, and `StorageReopenerTest.ResumesWithSpaceForTwiceTheLargestLogs`.
`RefusesAMissingOrShortBlobFile` and `DescriptorExhaustionIsNotReportedAsDataLoss` now create their blob file as 0.5.0 did, and keep their assertions.
