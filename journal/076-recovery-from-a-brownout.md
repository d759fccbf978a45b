# 76. Recovery from a brownout

All figures are from the simulator: `brownout.toml` with one disk per node, unless a row says otherwise.

## Problem

The scenario had been made easier after its first draft failed ([09](009-shedding-at-the-disk.md)). Restored, it takes the
capacity down to 44%, where silver is shed and bronze gets nothing, and returns it at once. `degraded` broke in 3 seeds of 3.

[09](009-shedding-at-the-disk.md) blamed the checker and queues that need a few hundred milliseconds to drain. That guess was
mostly wrong. Bronze got nothing for 2.5 s, while silver ran at 2.5 times its reservation.

## Causes, in the order in which they were found

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| Silver took 4.2 s of its reservation in excess after the recovery | A token pool deepens by the time that its requests were blocked, up to 2 s, and that catch-up outranks every lower tier | The bound depends on the tier | Bronze started after 1.7 s instead of 2.5 s |
| With a bound of 0.5 s, silver still took about 2 s | Each gateway drew a whole pool's depth for its backlog, and the pool refilled behind it | A gateway draws at most the depth without catch-up | With the next row and bounds of 0.5, 0.75 and 3 s, bronze has its rate after 1.25 s |
| The disks were a third idle for 0.5 s | Bronze's window grew from 1/256 of an I/O, by 5.5% per I/O time | It reopens at its initial size once queues are 12 below its target | No idle gap |
| Bronze was owed its rate 0.5 s after the recovery | The status dropped the name as soon as the capacity was measured | A tier stays named for 3 s | |
| A few gold writes waited 9.75 s | With two nodes down a write needs the slow disk, and the hedge budget was spent | A write that is overdue twice is replaced regardless | With the next row, see below |
| Gold completed 40% of its rate for 250 ms, now and then | Reports of shedding pause while a window swings. Disks then fell back to the order of tags, with 24 requests ahead of gold | Tiers stay in order for as long again as the shedding has lasted, up to 1,024 I/O times | With the previous row, gold's worst window in 6 seeds rose from 0.998-1.010 of its reservation to 1.009-1.015 |

The last two were made together, so their separate gains are not known. Some writes still waited 9.75 s afterwards: when
the slow disk was itself the substitute, the same probing order chose it again for the replacement. It is now skipped.

## Rejected

- **A catch-up rate of 1.25 times the reservation.** With repair running and 70% reserved above bronze, bronze would get
  nothing for 10 s instead of 2.
- **Catch-up at bronze's level.** It is the exact answer, but a gateway does not know which of its tokens are catch-up.
- **A trickle for a shed tier.** It breaks the published order.

The status now names a tier beyond 90% of the capacity instead of 95%. At 95%, the reservations' margin and unevenly loaded
disks left bronze at about 92% of its reservation. Naming by what the gateways report would be exact, and was not built.

## The measured capacity

Seed 56 of the random scenarios reported a capacity 6% too low, 10 s after a slow disk had recovered. Its tenants only read,
reads avoid a slow disk, and so the disk was never measured again. An idle cluster had the same flaw in both directions. A disk
that has been idle for 2 s now gets one 4 KiB read, and an I/O that follows a long gap replaces the moving average. With the
old weight of 1/8, a disk that had been 100 times slower would have needed 61 such reads.

## Limit

Shedding works by queues of 20 to 40 requests per disk. With 18 disks of 20 ms that is more than a second of latency, and
`degraded` broke in 3 seeds of 3 after the first and fourth change. The others were not measured there.
