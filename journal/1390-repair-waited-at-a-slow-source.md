# Repair waited at a source that had become slow

**Found by** the independent check of 0.5.0's scheduler, on real processes.

**How it showed.** During a repair, one of 44 disks became 50 times slower. Full redundancy took 30 s instead of 8, and repair got 2.6% of a window on idle disks.

**Cause.** Only a tenant's read could become overdue. The reads that were queued at the slow disk held their targets' workers, although each stripe had two other sources.

**Wrong guess.** The case was grouped with hung devices, whose fixes concern real I/O. It had no test, and only running its script again showed that it was still open.

**Fix.** The last active read of a stripe is overdue after ten times the duration of the others, plus 2 s. Its replacement takes from the node's budget of 2% for hedges.
On real processes, full redundancy then took 9.8 s. Two slow sources of one stripe are not replaced, nor is a single read: with three slow disks of 44, the independent check
of this fix still measured 8.5-11%, and with one that was 1,000 times slower no gain.

**What failed.** I first used the tenants' rule, three times the quoted wait, with a slack of 1 s. Tenants' I/O overtakes repair on saturated disks, so it hedged there too.
Only 93% of the repair's I/O was useful in one seed, and seven tests failed.

**Cost.** The replaced reads stay in the slow disk's queue. My first test expected no repair I/O after 15 s, and failed for that reason; it now checks the backlog.

**Campaign.** Of seeds 1-400, 107 broke a promise before and 106 after, and ten results changed. Seed 256 keeps `weight` now. Two seeds that were already broken break another promise:
241 `repair_floor`, with 13.6% at one disk, and 287 `saved`, by a write that failed at its deadline with two nodes down. Neither was traced.

**Test.** `FieldFailure.RepairAvoidsASourceThatBecomesSlow` fails without the fix.
