# A full volume aborted the node, or stopped it until a restart

## Problem
The independent check of 0.5.0's disks let another program fill a node's volume. The node aborted, so it was merely down, and repair
waited for `out_timeout`. With one volume under all nodes, every request got 503 until someone restarted them. That a node which
survives accepts no write again had been known since entry [101](101-storage-assumptions.md).

## Cause
RocksDB logged the failed write to its file `LOG` on the same volume. Debian builds it with assertions, and one fails at an append
after a failed append. Apart from that, `RocksStorage` keeps its first error for good, since the node's counters and caches already
include the batch that failed.

## Fix
RocksDB's errors go to the process's log, and there is no `LOG`. A node whose storage failed for lack of space stays up and reports its
disks as failed. Once 64 MiB are free, `ReopeningNode` destroys the node and its storage, and starts both again. That is the path of a
restart, so the node catches up before it votes. Any other failed write still lasts until the operator restarts the process.

| Option | Why not |
|---|---|
| `DB::Resume` | The value log, the counters and the staged records would each need their own way back. |
| Exit, and let systemd start the node | It cannot open a full volume, so it would be down instead of reporting failed disks. Nothing restarts the nodes of `cluster up`. |

## Cost
One empty batch per second, which does no I/O. RocksDB's warnings are no longer kept.

## Tests
`DamagedStoreTest.SurvivesAVolumeThatTakesNoMoreBytes` aborts without the fix. `StorageReopenerTest` covers the new class, and
`full_volume_test.py` fills and frees the volume of a real cluster.
