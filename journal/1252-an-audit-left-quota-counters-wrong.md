# An audit left the counters for quotas wrong

**Found by** the independent check of 89bd61c8, by reading the code.

**How it showed.** In the simulator, a node lost records and fetched them again. It reported their bytes twice until its next start. The median hides two such members of a group, but not three.

**Cause.** The audit replaced the tenure's summary, but not its bytes by tenant.

**Fix.** It replaces both. The sums over all tenures, from which the estimates come, are still corrected only by the next start.

**Test.** `SuspectShardTest.AuditCorrectsTheBytes*` failed without the fix.
