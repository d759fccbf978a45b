# Quotas lagged after the loss of the leader

**Found by** the work on journals [1241](1241-a-restarted-gateway-ignored-a-full-quota.md) and [1251](1251-a-cut-off-leader-froze-the-quotas.md), which left it open.

**How it showed.** On real processes, after the only controller was killed or paused, a full tenant wrote for 5.4 s, and one that had deleted its object got 507 for 5.6 s.
With the fix, both took 0.8 to 1.0 s, in three runs each. A leader that was cut off from the nodes added its own delay.

**Cause.** A gateway used the leader's last list until it was 5 s overdue. The leader made lists from its last measurement for 6 s.

**Fix.** A gateway measures once the list is 0.4 s overdue. The leader sends no list once its next measurement is half an interval overdue, allowing for the duration of the last one.
Only shortening the 5 s would give 503 in an election if no measurement succeeds, as with nodes of 0.5.0. So until then, a write waits at most 0.4 s and falls back to the list.

**Cost,** by reading. An election, a lost report or a failed measurement of the leader now makes the gateway threads poll the nodes, if tenants with a quota write through them.
Such a tenant's first write waits for two round trips, and each write for 0.4 s while measurements fail.

**Not changed.** A gateway that can neither reach a leader nor measure within those 0.4 s applies the last list for the 5 s.

**Wrong guess.** A test that isolated the leader of several controllers passed without the fix, and was dropped.

**Tests.** `QuotaAfterLeaderLossTest.*`, `QuotaLagTest.*` and `LeaderlessQuotaTest.OverdueList*` failed without the fix, and `QuotaLagTest.*CutOff*` with only the gateway's half.
The leader's half ran only in the simulator with that fault.
