# Without a leader, tenants with a quota got 503

**Found by** the independent check of 89bd61c8, which had introduced it, on real processes.

**How it showed.** All nodes paused, the controllers failed, and the nodes resumed. Each PUT of a tenant with a quota got 503 after 5 s. Other tenants wrote.

**Cause.** A measurement called only the nodes that were `up` in the map. No leader corrected that flag, which reads and writes ignore.

**Fix.** It calls every node that has an address. That alone was wrong: three drained nodes with an old map still answered for their earlier groups,
and 10 of 30 full tenants were admitted. A node that is down in the map therefore counts only in the groups that the map gives it.

**Cost,** by reading. Each measurement also calls the dead nodes. If fewer than five members of a group answer, it waits up to 2 s for them.

**Tests.** `LeaderlessQuotaTest.CountsAtNodesThatAreDown*` failed without the fix, and `.IgnoresEarlierMembers*` with only its first half.
