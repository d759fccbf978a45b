# A restarted gateway ignored a full quota

**Found by** the last checks of 0.6.0, which left a known issue without a test.

**How it showed.** With no leading controller, a restarted gateway accepted a full tenant's writes for about 4 s.

**Cause.** The gateway started with an empty list of full tenants, and treated it as a leader's for 5 s. More generally, it answered from its last
list however old that was, and only then began to ask the nodes. Two more cases had that cause: a tenant that had deleted its objects got 507 for its first write
long after the leader's loss, and a poll that no node answered counted as zero bytes and ended every refusal.

**Fix.** A write of a tenant with a quota starts only under a leader's current list or a recent measurement, and otherwise waits for one. A measurement
fails unless most groups answer, and one that lacks a group ends no refusal. Dropping the 5 s alone would still have admitted the writes before the first poll's result.

**Cost,** by reading. Without a leader, a tenant's first write at each gateway thread waits for two round trips to the nodes. It gets 503 if most groups are
unreachable, even if its own is not. While a whole group is unreachable, deletes end no refusal at such a gateway.

**Not changed.** After a leader's last reply its list applies for 5 s more, so that an election starts no polls.

**Tests.** `LeaderlessQuotaTest.AppliesToTheFirstWrite*`, `.FirstWriteLongAfter*` and `.RefusalOutlasts*` failed without the fix.
