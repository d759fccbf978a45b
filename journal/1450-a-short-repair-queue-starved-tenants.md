# A short repair queue starved the tenants

**Found by** the independent check of 0.6.0's clients and library, with `tierq::qos` alone. It was not shown in `tierq` itself.

**How it showed.** With tenant requests of 50 ms and one repair slice of 2 ms that was enqueued again at each completion, repair took 100% of a disk
under a ceiling of 30%. A reserved tenant got nothing.

**Cause.** Repair overtakes a request if its backlog is too short to make up for waiting behind it, so that the floor holds in a window that has only the end
of a wait. That rule assumes that the backlog ends. The deficit stops at zero, so service earns no credit, and a queue that was refilled stayed overdue for ever.

**Fix.** `DiskScheduler` records repair's backlog when a series of forced slices begins. Only that much overtakes; later I/O does so only while the deficit exceeds
the depth of the floor's bucket. A backlog that is not refilled is served as before. The case now gives the tenant 83.5% and repair 16.5%.
Of 3,000 random closed-loop loads with requests of 10-250 ms, 947 passed the ceiling by over half a point before, and none does now. Repair's least share is 16.0% in both.

**Rejected on paper.** Requiring a positive deficit. On a real clock the time between two calls makes it positive, so the starvation would remain. And a backlog that
arrives just before a long request has no deficit yet, which is the case that the rule exists for.

**Cost.** Repair I/O that arrives during such a series can wait for one long request. The margins of the listed expected failures are unchanged.

**Tests.** `RepairShare.StaysNearTheFloorWithAShortQueueBesideLongRequests` and `.StaysNearTheFloorIfTimePassesBetweenCalls` fail without the fix.
