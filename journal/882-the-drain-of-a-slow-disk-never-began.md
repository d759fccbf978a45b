# The drain of a slow disk never began

**Found by** the independent check of the core, with a real device that took 100 ms for each I/O.

**How it showed.** The status named the disks as slow, and the manual says to drain them. Under 11 PUTs per second, none of their 21 slots
moved in 160 s, while 20 of 27 groups came to lack a shard.

**Cause.** A drain moved only complete slots, so that the source could stand in during the move. A disk that lags behind the writes is never complete.

**Fix.** A slow disk's slots move although they are incomplete, as those of a full disk do. The new member rebuilds them.
Allowing that for every disk lost: the drain of a node that has just restarted would decode all its shards instead of copying them.

**Test.** `HungDiskTest.DrainOfASlowDisk*` fails without the fix.
