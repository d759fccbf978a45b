# Retries displaced every start

Found by the independent check of 0.5.0's promises. After a 5 s pause of the nodes, with S3 clients that retried at once, goodput
stayed at 0-75 of 2,400 reads/s while the disks were idle.

A start kept its order with its tenant's socket steps, and expired after 100 ms. Thousands of connections made that queue longer
than 100 ms. Each refusal brought a write and the read of a retry, so the state sustained itself.

An authenticated request now takes a turn as an *arrival* before it uses any share. Arrivals wait while eight of the tenant's
starts are ready, and only one per pass overtakes a backlog of socket steps. So the backlog waits without costing CPU time, and is
refused only after 5 s or half of its timeout.

| Version, on `overload/retry-storm.toml` | Result |
|---|---|
| Socket reads wait behind starts; after 1 s, four reads per start | Goodput settles at 70-75% of the demand: a refusal costs about half as much as a success |
| The same after 3 s, and in order while under 64 wait | Passes the second that the promise judges, and collapses when the backlog is nearly gone |
| Socket reads always wait | Recovers. But a connection that changes its tenant, as behind a proxy, waits in the wrong queue: gold's p99 in `scarce-cpu.toml` rose from about 130 to 450 ms in 5 of 10 seeds |
| Arrivals wait after the authentication | 1 of 3 seeds collapses: while the start window is closed, all arrivals are accepted and refused |
| They also wait while it is closed | 1 of 6 collapses |
| **And they yield to socket steps, and cost 20 us** | **12 of 12 recover** |

I first blamed gold's latency on the queue of new connections. A trace showed that it was empty after 240 ms.

The cost: under a lasting overload of a gateway's CPU, a tenant's S3 requests wait for up to 5 s instead of being refused within
100 ms. Waiting arrivals are bounded by the connections, and like unread requests they are not in the count of queued requests.

Those waits need more connections. A full table closed the waiting requests without a reply, so it now sends them a busy reply
first (`HttpServerTest.AnswersAWaitingRequestBeforeItClosesItsConnection`).

**`answered` breaks earlier under a lasting flood.** In the simulator, a gateway with a peak of about 1,100 requests/s got 16 s
of open-loop load without retries. Refusing all of 1,800 requests/s would take most of its time, so neither version keeps both promises:

| Requests/s | Served before | Served after | Unanswered before | Unanswered after |
|---|---|---|---|---|
| 1,500 | 7,858 | 10,294 | 0 | 0 |
| 1,800 | 5,163 | 9,445 | 0 | 2,401 |
| 2,200 | 6,369 | 12,590 | 3,523 | 7,872 |

The unanswered requests wait as new connections. At 2,200 a reserved tenant was also 8.5% short, which it was not before; at 3,000 it
was 35% short, against 78% before. `KnownIssueOverloadScenario` shows the case of 1,800.

Tests: `OverloadScenario.GoodputReturnsAfterAPauseAlthoughClientsRetryAtOnce`, which also judges the 4 s after the promised
second, and `CpuSchedulerTest.StartsOvertakeABacklogOfArrivals`.
