# A gateway's restart forgets its scheduled collections

**Open. Found by** the independent check of 0.6.0's clients, on real processes; [472](472-stripe-window-markers-and-salvage.md) had noted it.

**How it shows.** A gateway restarts within a minute of an abort. The parts stayed for all 239 s of the run, and the empty tenant got 507 at its quota.

**Cause.** The collector's queue is only in memory. The sweeps find the parts, but cannot tell them from those of a replaced object, so they need two rounds: 60 to 75 minutes.

No fix was built. A sweep could read the mark that an abort leaves since [1200](1200-part-accepted-after-its-upload.md), but a delete leaves none, and a sweep of all tenants
at every start would list every group for each tenant.

**Test.** `KnownIssueUploadPart.IsCollectedAMinuteAfterAnAbortAlthoughItsGatewayRestarts`, an expected failure.
