# 64. Pauses at 600 nodes

## Problem

The first real run of `pause-storm.toml` (2 disks per node) broke `answered`: 653 attempts got no reply in time, the first
just after the nodes resumed. Gateways averaged 63% of a core each.

## Changes

| Cause | Change |
|---|---|
| Every waiting operation retried every 50 ms, however many had piled up | The delay grows to a quarter of the time waited. |
| Operations gave up after 4 s, one second before the pause ended, and counted their own process's pause too | They give up after 8 s, or at their deadline. |
| A node is pinged after 20 ms of silence, which is one I/O on these disks | The suspicion timeout is at least 4 I/O times. |
| A resumed node took old relative timeouts for fresh | It measures its own pause, and subtracts that from the timeouts it reads next. |

For the last, a clock offset per connection, as the native protocol keeps, was rejected: gateways reconnect during a
pause, so the old requests arrive on connections without a baseline.

The second real run held `answered`. It also had half the disks and half the load, because the first runs used up to 25
of 32 cores, so the gain of each change is not known. CPU per request did not fall: about 700 µs on gateways and 1,400 µs
on nodes, idle work included. The guess is that wake-ups of 600 mostly idle processes dominate; it was not profiled.

## Requests of closed connections

In seed 100 of the random scenarios, goodput was 71-75% two seconds after a gateway resumed. The first guess was that the other
gateways closed their windows for one that lagged in virtual time; suppressing that changed nothing. The resumed gateway was in
fact working off 2.7 s of queued requests whose clients had closed their connections and retried elsewhere. It now cancels the
gets of a closed native connection, and goodput is 97-98% (simulator). Writes still run to their end.

## What remains

The greedy tenant misses its reservation in windows that contain a pause. Its refused requests keep its ideal server busy,
and the checker excuses requests, not time. Making up 5 s needs a limit of twice the reservation and a burst after the
resume, which is the failure that the scenario is about. [75](075-review-of-the-checkers.md) has the ruling on the checker.
