# A gateway missed a lower limit

Known since [130](130-stale-leases-and-policies.md), and left open in [766](766-limits-near-the-reservation-stay-open.md). A gateway that
was paused or cut off during a lowering waited 2 s for the tenant table, and only if another gateway had it. It then served the old limit.

## Fix

A change is now acknowledged only once a majority of every group has stored it. So each reply to a claim carries the version of the member's
own table, and any majority shows an acknowledged change. A gateway that regains its lease confirms no claim until it has that version,
which it gets from the nodes if the controllers are down. The 2 s remain for a table that only another gateway has.

Passing the limits on with the claims lost: it does not help a cluster's only gateway, and it would be a second copy of the table.

## A first limit

A scenario that I wrote to check the fix passed the limit by 23% with and without it. The tenant had no limit before the pause, so its
finished replies needed no claim, and left before the table arrived. After a pause of over 1.25 s, such replies now wait for the same check,
for 1 s at most. That costs them about 10 ms.

The work that was in flight may still use most of the new quota at once, and the tenant then gets nothing for the rest of that window.

Tests: `LimitTest.AGatewayThatMissedAnAcknowledged*`, which replaces the expected failure, and `ReservationScenario.AGatewayThatWasPaused*`.
