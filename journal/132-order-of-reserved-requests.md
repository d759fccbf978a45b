# 132. The order of reserved requests at a disk

Tokens pace admissions, and the promise counts completions. The margin of 3% covers a rise in latency of 300 ms per window,
and a tenant inside its reservation has ten I/O times. All figures are from the simulator unless stated.

| Symptom | Cause | Change | Result |
|---|---|---|---|
| `double-dip.toml` at 14 nodes: the large tenant's latency rose from 0.1 to 1.8 s | Without feedback its requests were spare, behind repair's catch-up | Prefer a tenant that was mostly reserved | 8 of 8 seeds broke, then 3. But `weight` broke in 6 of 6 at 40 nodes. |
| That | Its spare requests were preferred too | Spare until due, after a time in proportion to its spare fraction | `weight` broke in 2 of 8 |
| At 600 nodes, a small tenant's read waited 1.2 s | A wait of one round trip for tokens cost the priority, and preferred requests queued with all reserved ones | Keep the priority. Give preferred requests an advance. | Of 37,491 requests, those over 200 ms fell from 453 to 61. Not measured apart. |
| A light tenant waited 1.5 s at a restarted node | After 12 requests without feedback it counted as saturating | Halve such counts every 128 requests | Not measured alone |
| Late requests on slow disks without congestion | Eight requests in order of arrival take the whole allowance | Always send the advance on such disks | 24 of 73 hard runs broke, then 20. The p99 of `node-loss-hdd.toml` during repair rose from 36.1 to 36.4 ms with the first three rows and this one. |
| Requests with tokens took 2.4 s without any fault | Spare requests of tenants at four times their reservations were promoted, with a larger advance | Recent surplus service delays the promotion | 0.1 s. 18 of 62 hard runs broke, then 15. |
| Writes took 1.5 s with one member down and one slow | Each waited for the hedge delay of 64 I/O times | Remember late disks | 7 of 8 runs broke, then 4 |
| The same, in the first second | | No minimum delay if every member is needed | 3 of 8. Redundant I/O in `sold-out.toml` is unchanged. |

Storing the history across restarts was not built. Sending the priority outside the feedback would only weaken the fault.

## Real processes

The 600-node scenario ran three times beside other jobs that took 5 to 8 of the 32 cores. With pinned CPUs, nodes were marked down
during the preload and the run never recovered. Without, the light tenants' median latency reached 400 ms instead of 33, and
`reservation` broke by 15%. With disks of half the speed it held, with 46% of the CPU idle.

`rolling-pauses.toml` broke `answered` for 34,462 attempts at a load average of 200, and held on a quiet machine. A reply
has a tenth of its timeout, 80 ms, to arrive.

## Shortfalls that are not the scheduler's

- `control-outage.toml`: a gateway restarts while all controllers are paused, and cannot load the tenants. With one controller
  running, the reservation holds. A cached table would put secret keys on the gateways' disks and revive revoked ones.
- `oversold-restart.toml`: a tenant without retries is refused as busy just after the brownout, while the queue is still full.
- `archive-growth.toml`: the short tenant's requests do not wait at the gateways. Nine disks serve 750 units/s, and it reserved 926.
- The loss of a node and a gateway of [85](085-scale-out.md) did not reproduce: 15 × 6 disks of 5 ms held in 5 seeds of 5, before
  and after these changes.
