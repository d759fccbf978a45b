# A large `min_free_space` refused records on volumes with space

**Found by** a rerun of the independent check of 0.5.0's substitutes, on real processes.

**How it showed.** Four of nine nodes had a `min_free_space` far above their free space. Small PUTs of new keys got 507, which 0.5.0 stored on substitutes.

**Cause.** [846](846-records-filled-the-reserve.md) refuses the records of new keys below half of that setting, so that they cannot fill the volume. The
reserve grew with the setting, and nodes with gigabytes of free space refused records of a hundred bytes.

**Fix.** The reserve is at most 128 MiB, as with the default. A larger setting only refuses shards earlier.

Three members that really are that full still stop new keys, with 507. Acknowledging on fewer than seven would lose writes, and storing the records would
stop the nodes, as in 0.5.0.

**Test.** `SpaceReserveTest.MembersFarBelowALargeMinFreeSpaceStoreTheRecordsOfNewKeys`, which failed before.
