# A gateway started to measure late

**Found by** reading the fix of [journal 1255](1255-quotas-lagged-after-the-loss-of-the-leader.md).

**How it showed.** In the simulator, the report interval fell from 60 s to 1 s, and no list followed. A tenant with a quota got 503 although all nodes answered.

**Cause.** `QuotaGuard::poll_nodes` slept until the earlier list was overdue, and nothing could wake it.

**Fix.** It waits on its signal, which a waiting write and a list with an earlier overdue time notify. It has no known cost.

**Test.** `LeaderlessQuotaTest.MeasuresOnTime*` failed without the fix.
