# New lifecycle rules waited a day after the loss of their gateway

**Found by** reading the code, as a lead of the independent checks of 0.8.0. The manual says that another gateway takes over within 2 hours.

**Cause.** Only a job that has an owner is taken over ([2341](2341-one-owner-per-sweep.md)). A tenant without rules has none. The thread that stored its first rules watched them, but claimed the job only when the
daily run was due. If its gateway was lost for good, nothing listed the rules until then. An owner of other rules did not learn of the new ones either.

**Fix.** A thread that stores rules which it does not watch yet claims the job at once, as one that needs a run. It becomes the owner, or the owner lists the configurations in its next round.
Claiming in the next round would leave a gap of up to 30 minutes.

**Cost.** One call to the leader and one listing for a bucket's new rules. The request waits for neither. A gateway that is lost between its response and that call still leaves the rules to the daily run.

**Test.** `LifecycleOwnerTest.AnotherGatewayWatchesNewRulesWhoseGatewayIsLost` loses the gateway after 1 s and after 1 h. Both cases failed without the fix.
