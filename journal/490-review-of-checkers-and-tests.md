# Review of the checkers and tests since 0.4.0

Someone who had written none of the changes read them against the promises. Each narrowing has a test on a hand-built record that
failed before it. All figures are from the simulator. On seeds 500 to 545 the narrowings changed no verdict.

## Checkers

| Change | Verdict | Reason |
|---|---|---|
| The ideal server stops one latency allowance before the client's timeout | Granted, narrowed twice | See below. |
| A reply over 2 s after its client's resume counts when it arrives | Granted | It did not wait in the client's socket, so its arrival is when the gateway sent it. The rule for paused clients exists only because that time is unknown. |
| The status may name CPU time or the network without a control run | Narrowed | The promise requires that status if the cause is real, and only a control run can tell. The shortfall is still a violation, and `degraded` is now never `held` in such a run. A tier that is rightly shed for lack of disk time counted as evidence, and no longer does. |
| `isolation` skips the backlog of the tenant's own client | Granted, narrowed | The tenant then asks for more than 80% in a second. Requests that it abandoned during the outage are no backlog. |
| `repair_floor` judges a slowed disk from twice its longest I/O | Narrowed to 1 / 0.85 of it | One I/O cannot be interrupted. Waiting for a second one is the scheduler's choice. |
| `weight` leaves out added nodes while rebalancing remains | Granted, narrowed | Keys are not evenly spread yet. But any rebalancing later in the run excused a period; now it must be within the period. |
| A status before the first request is skipped only if the run starts oversold | Granted | Stricter than before, and the record cannot say when the reservations were made. |
| New: a tenant leaves `weight` if it is at its limit in a window that overlaps the period | Looser | In seed 649 tenants were at their limits for a period's first seconds. The promise covers only tenants below their limits. Less than 10 s at the limit still goes unnoticed. |

**The allowance before the timeout is no slack.** A system that runs exactly one allowance behind the ideal server keeps the promise
by its wording. It loses the requests that the ideal server finishes in their last allowance, and `overload` forbids serving them
later. So they cannot be owed. Two things did go beyond that:

- The shortened server also decided whether a tenant was backlogged, although a backlogged tenant has no allowance. With a timeout of
  100 ms, a tenant at twice its reservation was owed nothing. A server that stops at the timeout itself now decides that.
- The last timeout ignored the delays between retries, so a request that its client was still retrying could be owed nothing.

Slack that remains: a status that names CPU time or the network is not checked for flapping, for the tiers that it names, or for
appearing at all, and its 10 s of recovery count from the end of the last short window.

## Load, scenarios and tests

| Change | Verdict |
|---|---|
| Saturating load aims at up to 2/3 of the timeout, and at 25 more round trips on a slow network | Granted: it must always be backlogged, and the load only rises. Without the round trips `remote-site.toml` queues at most 1,226 requests instead of 3,427, and misses `weight` by 705% of the tolerance. |
| A gateway's simulated cost per frame fell from 750 to 250 ns, and its test of goodput rose from 75% to 85% | Granted, but **passing at 85% depends on the cheaper model**: with the old cost it is 81%. The evidence for the promise is the real run of entry 440. |
| `node-loss-s3.toml` has 12 gateways instead of 10 | Granted: it sizes a benchmark. Its figures are not comparable with those on 10. |
| A sample's repair is projected from its middle half | Granted: no promise, and reported as a projection. It leaves out the start and the tail. |
| `NamesTheCauseOfThrottling` reserves 10,000 instead of 8,000 | Granted: the case is a tenant within its reservation, and its closed loop now reaches 8,300. |
| A spare request is served at 18 ms instead of its deadline of 20; slices of another size | Granted: exact values of a changed design. |
| The sequencer's model ages spare jobs | Granted: the disks do, by the same bound. |
| `LatenessShrinksTheWindow` uses 2.5 times the lateness | Granted: the threshold grew by that factor, and the expected windows are the same. |
| `PacesDeferredCost` adds a reserved step | Granted. Pacing is now tested only with reserved work present. |
| The repair pacer's test is replaced | Granted: it checks the floor in every window. The floor's share is no longer capped by unreserved time, as the promise ranks it. |
| The preload creates a tenant's bucket once per gateway | Granted: it precedes the measured run. Concurrent conditional writes of one key have their own new test. |
| The demo has fewer keys on few cores | Granted: it shortens the preload and the read-back, and the rates are the same. |
| Feed, listing price, start window, shard set, stripes in flight | Granted: as strict, on changed interfaces. |

## The status after a tenant's demand ends

`remote-site.toml` and seed 518 were `degraded` for lack of network just after the load ended. The rule compared the mean latency with
that of an ideal server at the *current* rate. As the last window emptied, the rate fell below the reservation, while the latencies of 2-3 s
were those of a backlog far above it.

Latencies and refusals now count only for requests that arrived after the tenant last reached its reserved rate in a report period. A tenant
that waits for admission throughout the window is judged by its rate alone. Exempting only the period of the peak failed on bursts of 1 s,
which straddle two periods. The price: a tenant that has just reached its rate and has no queue at admission is noticed several seconds
later, which can exceed the promised 5 s.

Seed 518 has no slow network. A gateway's estimate of the round trip keeps its last value while a node gets no calls, and that can
be a wait for a disk. It no longer degrades the status by itself, but a real shortfall can be attributed to the network. A ping would settle it.
