# Why shedding failed

All figures are from the simulator, one run each. Seeds are those of the `realistic` profile. They precede the credit for unused reservation.

## Wrong guess

The suspects were the measured capacity, its lag, and the plan's way to the sequencers. In every brownout that was read, the measured capacity followed within 1.3 s, and the tiers' rates
with it. `plan_shedding` is unchanged. `degraded` judges every window that overlaps an overcommitted period, so it collects failures of several unrelated kinds.

## Causes and changes

| Seeds | Cause | Change |
|---|---|---|
| 24, 125, 156: 72, 22 and 178 requests short | With a third of the nodes paused, most groups cannot commit. Their writes were still released, stored their shards, and waited. They used the reservation and the disks, and the tenant's other requests got about 30% of its rate. | A write waits before its admission while fewer than 7 members answer. One that was admitted meanwhile returns its ticket. |
| 53: 95% of a reservation beside 85% | The order within a tier counted upward corrections of an estimated price, but no downward ones. | It counts both while a tier is shed. Doing so always broke a test of a sequencer's outage by 1.4%. |
| `shedding-order`: gold lacked 3,321 units while bronze got 1,046 | A shed tenant forgot its shortfall after 100 ms, so a peak of free capacity went to lower classes. | It stays entitled to 2 s of its reservation. |
| 143, 315 | The status named `filled_disks` for an outage of most nodes, and for one sample after a tenant's start. | It needs two samples in a row, with a quorum in every group. |

The six seeds hold with these changes. The first three changes were built together, so their separate gains are not known. `shedding-order` no longer
breaks the order at -1.62, but the proportion at -0.56, by 3 requests. `shedding-proportion` went from -0.38 to -0.50, and `degraded-backlogged` from -0.08 to -0.10.

Refunding a blocked write lost on paper, because its shards have used the disks by then. Refusing it at once would end the rule that a write outlasts a pause of 5 s.
The waiting writes use only the free part of the admission's queue bound, so they add no queue.

A reserved request that spent most of its time in the queue and then expired before its commit got an error. It now gets a busy reply, like a spare one. Seed 505 still got an error
in one run with that change; the phase in which it expired was not traced.

## What remains

| Seeds | Cause |
|---|---|
| 127, 477, 582 | The promise counts new disks at once, but they hold no data. The old ones are fully busy with reserved work and repair. |
| 6, 30, 367 | The same without a brownout or with a mild one: reservations and repair need nearly all of the old disks, and the hottest fall behind. |
| 537 | Reads of groups without a quorum use the reservation as the writes did. The members do not decide whether a stripe is readable, since substitutes may have its shards. |
| 36, 571 | Immediate retries spend their ten attempts on instant refusals, and the demand then stops. |

The check of the order cannot always be met. If a higher tier's demand rises within a window, the lower tier has been served before the higher one goes short.
