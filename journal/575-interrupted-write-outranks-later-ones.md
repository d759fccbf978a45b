# An interrupted write outranked later, acknowledged ones

**Found by** the independent check of 0.5.0's storage, by reading the code, and shown on real processes.

**How it showed.** A gateway crashed while its commit had reached one member. The client's retry got 200, and so did five
conditional updates. With the next sweep, up to 10 minutes later, the first record spread and replaced them all. An
interrupted DELETE erased a later PUT. If disks had been replaced meanwhile, the record that won had no shards left, and
the key was unreadable for good.

**Cause.** A writer read the version from 5 members. If the one holder was not among them, it chose the same epoch and
counter, and the random write id decided. A conditional write ranks directly after its base, so it always lost. The merge
spread the highest record of any member, at any age.

**Options.**

| Option | Why not |
|---|---|
| Wait for all responsive members before choosing a version | The holder may be the machine that has just crashed with the gateway. |
| A wall clock in the counter | Safety would depend on clocks, and conditional writes would still lose. |
| Store the whole record on 7 members before the commit, so that anyone can finish it | A further serial round for every write, and unless that is durable too, a power loss brings the bug back. |
| Rank a conditional write above the hidden one | If the hidden write is still running, both get 200 and one update is lost. It needs a fence, and a partial fence needs ballots: Paxos for every write. |
| Let the holder drop its record whenever 7 others lack it | A read may have counted its vote, and finish afterwards. `register.pml` finds this with `VOTER_DROPS_RECORD`. |

**Fix.** Three parts, none with a clock in its safety argument.

1. The lookup of a plain write claims its version. Each member computes the version that the writer would choose, and
   remembers it until a record covers it. If five have chosen the same, that is all; otherwise a second round spreads the
   highest. My first sketch had no second round, and `claims.pml` breaks it with three writers.
2. A conditional write that sees a claim above its base asks all members, and finishes a commit that it finds. Its own
   version is above the claim in any case.
3. So a record that outranks a conditional write with a higher version is the older one. If at most two members hold it
   and the others are a quorum by themselves, reads and merges ignore it. The same holds for a record that predates a
   member's tenure or `min_write_epoch`, whose shards nobody has repaired. The holder drops it only while it catches up,
   which is the same step as that of an empty disk. A holder that was merely paused therefore restarts inside its process.
   It does so only if a controller answers and none of its groups lacks two members.

I first wanted a restarted member to drop every record that five others lack. That erases data on weak evidence when more
disks than promised were rolled back, so it drops only records that would do harm.

**Cost.** No further message in the usual case. A second round of 5 for concurrent writers of one key through different
gateways. 32 bytes per write in progress at each member. One restart of a node in the rare third case.

**Tests.** `InterruptedWriteTest`. Without the fix, 9 of 20 plain writes and 20 of 20 conditional ones were undone, and
20 of 20 objects were unreadable after the replacements. The four scripts that first showed it hold.
