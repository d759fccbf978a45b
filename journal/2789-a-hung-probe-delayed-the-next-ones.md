# A disk stayed failed after its hang had ended (leads-1)

**Found by** the release's run of the case leads-1, whose set-up failed in 12 of 19 runs, mostly on a loaded machine: 40 s after a hang of 22 s, the disks had not rejoined. 0.7.0 passed that step in eight of eight runs.

**Cause.** A stuck node issued no read, and had 21 s of service in the class `scrub`. The I/O that hung was a probe, and the scheduler charged that class for the whole hang. Its ceiling then held back the probes by which the disk rejoins.
Only the later correction of a charge was bounded for a stall, and not the first charge. I first blamed the machine's load. Why 0.7.0, which has the same charge, passed was not traced.

**Fix.** A slice that exceeds its prediction by 9 s is charged its prediction. That also spares a tenant the debt for a hang.

**A regression of the first version (slow-sector-scrub).** Its bound was 1 s. The independent check of the fix found that a scrub over sectors of 1.3 s then escaped its ceiling:
with four such disks of nine, a reserved tenant completed 104-188 of 398 GETs instead of 287-398. Only a hang that fails its disk needs the exemption.
That check also saw the scrub take 23% of one such disk before either version, where its ceiling is 15%. That is not traced.

**Tests.** `DelayedScrubTest.AHangDoesNotDelayTheNextProbe` fails without the fix, and `.ASlowSectorCountsAgainstTheCeiling` with the first version.
