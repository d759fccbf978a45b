# A full cluster refused an abort (tools-1)

**Found by** the independent check of the operator's tools and clients. With less than half of `min_free_space` left, AbortMultipartUpload got 507, so the parts could not be freed. 0.7.0 allowed it.

**Cause.** Since entry 2005, an abort first writes its upload's key with a mark and no content. Below that reserve a node refused every shard, even an empty one.

**Fix.** A node always accepts an empty shard, as it does a tombstone. The record of a *new* key is still refused, so an empty PUT gets 507 as before.
Skipping the mark on a full cluster would have brought back the loss of entry 2005 as soon as space returned.

**Test.** `FullClusterTest.AnAbortNeedsNoSpaceForANewRecord` fails without the fix.
