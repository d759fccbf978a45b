# Queues under one cap, and reports for 1,200 gateway threads

*The report budget and the refusal before a commit ([1650](1650-errors-at-a-writes-deadline.md)) are in the tree. The queue bound and the replaced handshake are not.*

The commit of the whole attempt is "Bound queues by time under one cap, and budget the reports".
All figures are single runs in the simulator, on modeled disks.

## Queues

Version 0.6.0 refuses bursts that a reservation would serve in time, yet lets every reserved tenant queue one request at every gateway.
`QueueSpace` lets a tenant queue what its reservation serves within its timeout, plus a part by weight. At the gateway's cap, a new request
displaces the least needed one of another tenant.

| Case | 0.6.0 | With `QueueSpace` |
|---|---|---|
| 4,000 reserved tenants, queued requests | Over 10,000 | 6,193 |
| Stress seed 40198, `reservation` | -20% | Held |
| Stress seed 40149 | -43% | -11%, for another tenant, which writes hot keys |
| Stress seed 40003 | -8% | -6% |
| Realistic seed 34 | -3% | Held |
| Realistic seed 87 | -36% | -14% |
| Realistic seed 30, queued requests | 15,003 | Within the bound |
| Realistic seed 160, queued requests | 11,181 | 11,259 |
| Realistic seed 36, `degraded` | -40% | -40% |
| Realistic seed 53, margin of `degraded` | -0.16 | -0.48 |
| Realistic seed 42, margin of `weight` | -0.24 | -0.41 |
| Realistic seed 102, `degraded` | Held | Broken |

Of 132 paired small realistic seeds, 26 broke a promise before and 27 after. That run had a bug: an expired request gave its queue a
negative timeout, which locked its tenant out. Its fix mended seed 5, and the whole range was not run again.

`ReservationScenario.ABurstWithinTheReservationIsNotRefused` fails. The likely cause is that the cap is a fixed equal part for each gateway,
whereas [entry 764](764-bursts-and-pauses.md) lets a tenant use what it leaves at other gateways. The sequencer's reply could carry the
cluster's queued count, so that a gateway can borrow.

In seed 160, one gateway's trace suggests that the gateways hold about 4,400 requests. The nodes then hold about 5,600, which the gateways
estimate as 1,800. Receipts omit repair I/O, and count at most 32 for a hot disk. A receipt could carry its node's whole count. Neither idea was built.

## Gateway threads

Each thread reported at most every 40 µs times the number of threads, which is 48 ms. Its part of a limit's tokens is less than one
request, so requests often wait for a report. The scenario has 12 nodes and 10 tenants at 60% load.

| Change, with those above it | Stripe-read p99, ms |
|---|---|
| 8 threads | 3.14 |
| 1,200 threads; a waiting arrival may report up to four reports ahead of the budget | 51.8 |
| So may a read that returns to the queue at its true price | 4.69 |
| A thread may use four requests of the limit's tokens, up to 1/32 of them | 4.14 |

The first guess, that new arrivals cause the tail, was wrong: only stripe reads were slow, because their estimates are too low.
A thread of the full target has 200 times this request rate, which may exhaust the budget. That was not measured, nor was the rate of reports.

## Other causes

- **`saved`, stress seed 40629.** Full disk queues refused the restoration before a commit until it gave up as unavailable. The write had no
  effect, so it can be refused as busy. The seed then holds, but the changed queues also shift its history, so that proves little.
- **`answered`, realistic seed 48.** A client's calls fail for a moment, 3 s after its gateway's restart. By the code, an idle handshake from a partition
  is found dead only at the next call, and the delay before reconnecting then fails further calls. The fix was not run on that seed.
- **Goodput after a pause** rose from 71% to 77%. The median latency in the judged second is a tenth of the usual one, so the closed-loop
  client probably offers too little.
- **Scarce CPU time.** In `scarce-cpu.toml`, gold's p99 is 127 ms in the flood's first second and 35 ms later, against 23 ms allowed. Nothing was tried.
