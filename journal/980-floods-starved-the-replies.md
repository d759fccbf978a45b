# A flood starved the replies, and timeouts began late

Found by the measurements of [entry 790](790-retries-displaced-every-start.md), whose fix made `answered` break from 1.6 times a
gateway's peak load. [Entry 422](422-status-for-cpu-and-network.md) left a second case: a request that is read over 20 ms after a pause.

A trace of `s3-flood.toml` showed two causes.

- **Reserved steps filled every pass.** Gold's arrivals, including those above its reservation, have its priority, and since 790 they
  cost 20 us. Bronze's socket reads then waited for seconds. Socket steps that have waited 1 s now get a quarter of each pass.
- **The timeout began at the read.** It now begins at the arrival. `TCP_INFO` gives the age of the latest packet, which also covers the
  listener's queue and a pause. The pause detector stays, for a body that goes on arriving.

Entry 790 blamed new connections alone. Connections of the spare tenant waited as well.

| Requests/s, duration | Unanswered in 0.5.0 | Before | Now |
|---|---|---|---|
| 1,800, 16 s | 0 | 2,338 | 0 |
| 1,800, 60 s | 14,560 | 33,693 | 0 |
| 2,000, 16 s | 439-2,440 | 6,518-6,685 | 0 |
| 2,200, 16 s | 3,824 | 7,927 | 0-2,803 |

Ranges are over three to five seeds. At 2,200, gold was 8.4% short, and is now at most 0.2% short; over 60 s, 27% and 8%. The peak is
about 1,100 requests/s, and by the simulator's costs, refusals alone take all the CPU time at about 1,900. So no order of the work keeps
the promise up to four times the peak. That needs cheaper refusals.

An eighth of a pass left 20,000 requests of the 60 s run unanswered. A whole pass cost gold 13% at 2,200.

The costs: two system calls per request. At 2,000 requests/s, gold is 0.2-0.7% short in four of five seeds, where it was in one of three
before and in none of five in 0.5.0. An upload whose body trickles in through a whole pause, and that is read over 20 ms after it, still gets a fresh timeout.

Tests: `OverloadScenario.EveryRequestOfAnS3FloodIsAnswered`, `ALastingS3FloodKeepsAnswersAndReservations` and
`RequestsThatAreReadLongAfterAPauseAreAnsweredInTime`, `CpuSchedulerTest.ReservedStepsDoNotStarveASocketStep`, and
`HttpServerTest.TheArrivalTimeOfARequestPrecedesItsWaitToBeRead`. `KnownIssueOverloadScenario` shows 2,600 requests/s.
