# Credit for unused reservation: built and reverted

*[1651](1651-credit-without-a-new-release-level.md) has the credit that is in the tree.*

Built in a3ef3804 and reverted in 88972d65, because gating tests failed. All figures are single runs in the simulator.

**Problem.** Beside a heavy weight, random arrivals at 92% of a reservation queue for hundreds of milliseconds, and fall 5.4% short.

**Design.** Up to 5 s of unused reservation refill the overdraft, at one more reservation plus one largest request per 100 ms. The overdraft starts empty, and
the refill stops once a queue is long or 200 ms old, so that a tenant that saturates gains little.

| Step | Result |
|---|---|
| Credit alone | The scenario holds with a p99 of 6.8 ms. |
| With the changes below and [1571](1571-claims-on-short-intervals.md) | `one-way-partition.toml` fell from 1-5% short to 48-77%, and writes expired. Credit has priority at the disks, and starved the spare requests there. Of the 180 small `realistic` seeds in 1-200, 31 broke a promise, against 30. |
| Credit only while all reserved releases fit the capacity that can be sold | That scenario is 0-2% short, and the p99 stays at 6.8 ms. `small-backlogged.toml` holds. The 180 seeds were not repeated. |

Two changes for lost feedback were measured only together with the rest:

- In a silence every gateway paced a tenant at its whole limit, which used up the quota early. With shares for a limit near the reservation, `stress` seed 40015 held.
  Seeds 40054 and 40103 did not.
- With 90% loss, ten reports in 50 ms often all get lost. Retransmitting after two round trips mended `realistic` seeds 6 and 59. In a later build, 59 broke `weight`
  again, with 658 spare units for 540 instead of 1,734 for 541.

**What failed.** `remote-site.toml` was wrongly reported as degraded. `sold-out.toml` on 8 ms disks fell from 1.3% short to 4.0%. `stress` seeds 21 and 22 broke,
and 12 and 30 got worse. None is traced. I suspect that the replaced forced release, which ignored room up to 1.5 windows, is needed, and the smaller burst beyond the limit's pace.
Removing `find_short_window` and `find_expiring_request` was not measured.

**Causes that credit does not touch**, as read from the histories:

| Input | Cause |
|---|---|
| `realistic` 34, 87, 136 | The queue bound refuses a burst, and the demand then stops. |
| 73, 95, 137, 184 | Requests are refused before a timeout of 1 s, and the demand then stops. |
| 64, 113, 163 | The limit equals the reservation, with an allowance of about one request. |
| 35, 76, 103 | A request takes several round trips of a slow link. |
| 39 | Released spare requests expire during repair. |
| `weight-excess.toml` | After the pause, the other tenants queue almost nothing for a second, so the only backlogged tenant gets 2,000 more units. |
