# Credit without a new release level

All figures are from the simulator, on modeled disks.

**Problem.** The first credit ([1570](1570-credit-for-unused-reservation.md)) was reverted, because stress seed 22 and the tests of lost feedback and of a remote site failed. Its commit made
five changes at once. Besides credit, it replaced the forced release of an overdraft by a level that needs room, cut the burst beyond the limit's pace to 0.5 s, retransmitted reports sooner, and changed the pacing in a silence.
Its level also applied in a gateway's fallback.

**Design.** Keep only the credit. It refills the existing overdraft faster, and the existing forced release spends that. No other rule changes, and the fallback has no credit.
Stress seed 22 and the tests of lost feedback pass with it. So the cause was among the parts left out, or in the claims of [1571](1571-claims-on-short-intervals.md) as they were then; they were not bisected.

| `near-reservation.toml` | p99 of `web` | `reservation` |
|---|---|---|
| 0.6.0 | 500 ms | 5% short |
| With credit | 6.7 ms | Held |

## What the first version broke

Each cell has the margins of `reservation` for four seeds of one scenario. A dash means that it held.

| Version | Stress scenario 13 | Stress scenario 12 |
|---|---|---|
| No credit | -, -, -, -0.02 | -0.28, -0.41, -0.57, -0.70 |
| Credit | -0.10, -0.15, -0.12, -0.17 | -0.41, -0.72, -0.66, -0.70 |
| Only if it covers the largest request | -0.06, -0.08, -0.08, -0.19 | -0.74, -0.74, -0.73, -0.62 |
| Only within the limit's pace (chosen) | -, -, -0.04, -0.06 | -0.64, -0.67, -0.73, -0.60 |

The last two rows ran on a later tree. Scenario 13 has tiny tenants whose limit is 1.2 times their reservation. Their queue always counts as short, so credit released them ahead of the limit's pace.
Presumably a later window then lacked that part of the limit. My first guess was that they used credit that could not pay for a whole request; the third row refutes it.

Credit now also accrues only while a tenant's queue is empty. Before, a saturating tenant kept its initial credit for as long as the cluster had no room for it, and could spend it at any later time.
I suspected that behind a failure of `weight` in `sold-out.toml`, but the change left that run's margins as they were. It took stress seed 12 from -0.49 to within its listed margin, which was chance: the next tree had -0.57.

## One seed's margin is mostly noise

`remote-site.toml` seemed to get worse: `weight` fell from -0.02 to -0.38. Over four seeds it has -0.02, held, -0.12, held before the changes of shedding; -0.38, held, -0.03, held with them;
and -0.27, held, -0.02, held with credit too. Its timeline shows why. Behind the lossy link the work at the disks swings between about 1 s and 10 s, with a period of 2 s, and the tiers take turns.
A window of 30 s thus ends at an arbitrary phase. The window's controller oscillates there, which is not fixed.

Two trees later, the failure of `weight` in `sold-out.toml` was gone again, without a change of the scheduler. Its seed 2 had a p99 during repair of 9.4 ms with these changes, against a target of 10.8 ms,
and of about 12.2 ms after the next change of the nodes' messages. Stress scenario 28 spans -0.06 to -0.09 in `reservation` over four seeds without credit, and -0.06 to -0.12 with it.

Scenario 12 has a real cause that credit does not touch. All nodes pause for 2 s, and reserved releases need no room, so they go on. Afterwards the disks hold 35-45 s of work, nearly 2 s each. Reservations
and repair take all but a few percent of the capacity, so that queue stays for the rest of the run, and requests with a timeout of 3 s expire in it. The gateways defer releases only above their bound of 6,144 I/Os, which 22 slow disks never reach.

## Not measured

No contiguous campaign has compared this scheduler with that of 0.6.0. The largest miss among the first 90 or so of the `realistic` seeds from 100001 is unchanged by it: in seed 100071, a tenant asks one gateway for three times
its reservation and then stops. A server at its reserved rate would have queued about 7,500 requests, which exceeds the cluster's bound of 6,144, so the tenant is 3,300 requests short afterwards.
[1580](1580-queue-space-and-report-budget.md) has an attempt at such bursts.

The faster retransmission and the pacing in a silence of 1570 remain in a3ef3804 only. Each mended a traced seed there.
