# The scrub verified the page cache, and skipped shards

**Cases:** volumes-1 and volumes-11. **Found by** the independent check of the volumes of 0.7.0.

| How it showed | Cause | Fix |
|---|---|---|
| Four shards of a hot object were damaged on their devices, one at a time. Each scrub found nothing, and a reboot lost the object. | The scrub's reads were buffered. | It reads with `O_DIRECT`, as does the check of each segment's last entry at a start. |
| One sector took 7 s, and the scrub found 1 of 10 damaged shards. | A stalled disk ends its reads with `kUnavailable`, and the scrub went on to the next shard. | It repeats such a read. |
| Read, then reproduced: a disk that had failed during a pass counted as verified when it returned. | The node had one age for all disks. | A skipped disk keeps its age, which counts again once it works, and so starts a pass. |

Repeating the read alone would never pass a sector that always takes 7 s, because every read ended after 1 s. So the scrub's reads have no timeout until the disk fails.

Evicting the range before a buffered read was not built. The kernel evicts no part of a large folio, and the scrub would empty the cache of hot data.

If only the device's copy is wrong, the shard becomes suspect. Repair then makes the node read it again through the cache, and store it anew. That needed no new code.

**Wrong guess.** The first test of the slow sector passed without the fix. A simulated device runs an I/O's real read only after it has completed, so it never stalled. The test now uses the disk's own volume as its device.

**A bug of this fix** (fixcore-2), found by the independent check of the fixes. A sector that took 12 s made its disk fail as hung. The disk recovered, its pass was due at once, and it read the same sector:
four failures in 50 s. That shard now becomes suspect when the disk fails, and a repeated or resumed pass leaves suspect shards to repair. Passing over the shard without a mark was not built, because it would count as verified.
With that alone the disk still failed twice, because repair's search for the shard made the node read it again. That read now starts only at a request 200 ms or more after the first, which a successful repair never sends.
The case then has one failure, and finds all 10 damaged shards. Its variant with 12 nodes has a second one, in the recovery of the log at the node's start, after which the disk stays failed. That was not traced.
`ShardWhoseReadHangs*` tests the mark. The simulator has no sector that stays slow, so the end of the loop was checked only on real processes.

**Limit.** Shards that are still values of the index, as in storage format 3, are read through RocksDB and its page cache. They move to the log after the finalization of 0.7.0.

**Tests.** `ScrubberTest.*`, all of which fail without the fix, and `FileVolumeTest.ReadsUnalignedShardsFromTheDevice`.

**Cost.** A scrub reads cached shards from the device too. Its class had already been charged for that. It no longer fills the page cache. The index has one new key, which 0.7.0 ignores.
