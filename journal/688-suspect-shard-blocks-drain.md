# A suspect shard of a lost object blocked every drain

## Problem
The independent check of the storage fixes lost one object to three replaced disks and a flipped bit, and then drained a sound node. The
drain never ended. With a fourth replaced disk instead of the bit, it took 3 s.

## Cause
A survey counted a holder with a [suspect shard](530-suspect-shards.md) as one that had not answered. So repair never concluded that the
stripe had too few shards, and retried the key every 250 ms instead of postponing it. A drain waits until every missing key is restored or postponed.

## Fix
The survey lists suspect shards separately, and the key is postponed. Each later examination still has the suspects read again. A suspect
shard holds up a drain only if it is the shard that a member lacks, on another node, since that copy could complete the stripe. Its holder
stops reporting it once its rechecks have failed for 10 minutes. The shard itself is kept.

| Option | Why not |
|---|---|
| Count every suspect shard as absent | A passing read error on the drained node would let it be removed with the sixth shard of a stripe. |
| Give up at a wrong checksum | The storage reports that, a missing segment and `EIO` with one code, and the last two can pass. |

The collectors still erase nothing while a survey finds any suspect shard. Repair therefore has its own field of the survey, and `ShardStatus` an appended one.

The same retries had kept nodes busy for good. With 4,200 such objects, nine nodes used 1.4 to 2.1 cores for the two minutes measured after a disk's
replacement. They now use 0.02 cores between examinations, as with lost objects without suspect shards. The examination after the replacement still
took about 50 s of CPU time, and a later one 21 s (one run each, on a loaded machine).

## Cost
A stripe whose shards become readable again is noticed at its next examination, up to 10 minutes later, unless a client or the scrub reads it first.
The failures are kept in memory, so a restart of the drained node begins the wait again.

## Tests
`LostObjectTest.SuspectShardOfALostObjectDoesNotBlockTheDrainOfAnotherNode` and `DrainEndsIfASuspectShardOfItsNodeStaysUnreadable` fail without
the fix. `DrainWaitsForASuspectShardOfItsNodeThatBecomesReadable` guards against the first option.
