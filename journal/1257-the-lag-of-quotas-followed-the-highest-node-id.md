# The lag of quotas followed the highest node id

**Found by** the independent check of 0.6.0's operator tools, on real processes.

**How it showed.** With the ids 5001 to 5012, a tenant passed its quota for 24.6 s, and got 507 for 26.0 s after a delete. With the fix: 1.5 s and 2.0 s, in one run each.

**Cause.** The intervals of storage reports, of the leader's measurements and of the gateways' polls took the size of the node array for the node count.

**Fix.** They count the ids in use. It has no known cost.

**Not changed.** By reading, the array's size also sets the delay between maps (at most 1 s, or 200 ms if urgent), the gateway's batch size, the choice between two
redundancy checks, and the first candidate for a displaced shard. Sparse ids cost speed or balance there, but change no answer.

**Test.** `QuotaIntervalTest.*` failed without the fix.
