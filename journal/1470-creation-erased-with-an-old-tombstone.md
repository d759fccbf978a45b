# A conditional creation was erased with an old tombstone

**Found by** the independent check of 0.6.0's core, on real processes.

**How it showed.** A gateway reached the nodes but no controller for two `write_timeout`s. It acknowledged `If-None-Match: *` PUTs of deleted
keys whose tombstones eight members had purged. In a healthy cluster, 4 of 216 of those objects then got 404.

**Cause.** `PurgeFence` assumes that a conditional write's position is as new as its version, so that a write which ranks below a purged
tombstone has expired. `ConditionalWriter::make_successor` broke that in two ways:

1. Without a record, the position came from the gateway's old `tombstone_epoch`. The version took the members' epoch, which had been
   introduced so that such a gateway's writes do not expire. The record ranked below the ninth member's tombstone, and merges erased both.
2. On a tombstone, the position came from the read, and the version from the map at the time of `make_successor`. A write that stalled in between, while
   a later tombstone was written and purged, committed below that one. I reproduced this only in the simulator, with a conditional delete.

Completions, aborts and CreateBucket use the same two functions. A plain write or delete is not affected, because its rank is its version,
which has the members' epoch. Nor is a write on an existing object, whose ballot must find exactly that version.

**Fix.** If the key is missing and the gateway is more than one map behind, `read_base` fetches the members' map and reads again. It also reads again if
`tombstone_epoch` advanced during a read that spanned several maps. A lag of one is safe, because a map lets members purge only what an earlier map has published.
A write on a tombstone keeps the epoch of its read.

**Cost.** One exchange of maps and at least one more lookup for a gateway that is behind. No message or format changes.

**Rejected, by reasoning.** Keeping the gateway's epoch in the version fails its first write with 503 again. A `tombstone_epoch` in every lookup's reply
enlarges the most common message. A merge that spares records from `purge_epoch` on would not stop a read from writing the tombstone back.

**Not examined.** A write-back that is delayed for several `write_timeout`s can put an earlier tombstone on members that have purged a later one.
A conditional write on it would rank below the later one, which matters while another member still has that.

**Tests.** Both `PurgedTombstoneTest`s failed without the fix. With it, the case on real processes lost 0 of 614 objects in three runs.
`spec/conditional_write.pml` now lets the position lag by one map. It has only one tombstone, so it does not model the second cause.
