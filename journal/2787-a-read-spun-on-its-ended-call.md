# A repair's read spun on a call that had ended

**Found by** seed 4 of the fault campaign's part `splits`, which never ended after other changes had redrawn it. 0.7.0 does not have this bug; a61ad944 and 1ec93383 made a read wait for abandoned calls.

**Cause.** A read checks whether its source is responsive. That check can replace the connection, which ends the read's call at once. The read then overwrote the call's state with "abandoned", and waited for it.
With no call outstanding, the wait returned immediately. If the other sources did not suffice, the loop ran without yielding: on a node until the read's deadline of 20 s or more, and on a gateway for up to 2 s. In the simulator, time does not pass in such a loop. It was not seen on real processes.

**Fix.** A call that has ended stays so. The other callers of that check either queue their outcomes, as the shard writer does, or store no state after it.

**Test.** `SilentSourceTest.ARepairReadEndsWithTheConnectionToItsOnlySource` hangs without the fix. The seed passes.
