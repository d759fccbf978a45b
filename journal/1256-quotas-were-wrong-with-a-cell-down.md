# Quotas were wrong with a cell down

**Found by** the independent check of 0.6.0's operator tools, on real processes.

**How it showed.** With 12 of 36 nodes down, a tenant at 85% of its quota got 507. After a change of leader, one at 100% got 200.

**Cause.** The leader dropped a measurement that lacked a group. Its estimate assumes that absent members are spread over all groups, so it added 2/7 to
writes that all nine members had reported. A new leader's estimate lacked the cell's bytes, and its list ended the gateways' refusals.

**Fix.** A measurement keeps its sums by cell. When a cell's missing groups change, the leader attributes the change of that cell's sums to them, and goes on counting it.
A leader without a complete measurement sends no list while a group has no report. The gateways then measure, and keep their refusals.

**Wrong guesses.** The gateways' rule, a lower bound that ends no refusal, would by reading have let every tenant pass its quota by a third under the same leader.
At the gateways it refused a full tenant for the rest of the outage, whatever it deleted, and the new leader refused the command that raises the quota.
They now count the deletes and writes that follow their first incomplete measurement. That waited for a write at first, so the independent check of this fix got 507 at 44% of a
quota, after deleting all that it could reach. Full tenants are now measured as soon as the leader's list is overdue.

**Cost,** by reading. The leader holds a counter for each cell and tenant. Writes and deletes in a cell between the two measurements around the loss or return of a group are
not counted until all groups answer. The interval now runs from a measurement's start, since silent nodes make it last 2 s. If the other nodes run 0.5.0,
a new gateway cannot measure during such an outage, and tenants with a quota get 503.

**Tests.** `CellOutageQuotaTest.*` failed without the fix.

## One of two cells, and a change of leader

**Found by** the last checks of 0.6.0.

**How it showed.** With one of two cells down, every write of a tenant with a quota got 503, where 0.5.0 let it write. With one of three down, a tenant could pass its quota
by that cell's bytes after a change of leader.

**Cause.** A measurement failed unless most groups answered, since the rest could hold all of a tenant's data. Only the leader knew what they held, and only in its term.

**Fix.** Every controller measures, and keeps its last sums by cell across terms. A gateway whose measurement lacks groups fetches these sums with `GetStoredBytes`
from the leader, or without one from a follower, and adds the missing part. It still needs most groups if no controller supplies them. The leader's rule for its list is unchanged.

| Option that lost, by reading | Why |
|---|---|
| The gateway accepts any fraction of the groups | A restarted gateway that is cut off from a tenant's cell would count it as empty. |
| The leader makes its list from half of the groups | If it alone is cut off from a cell, it would miss all writes there, which the gateways now count. |
| The sums in etcd | It takes a write for each measurement, and a record that 0.5.0 lacks. |

On 24 real nodes, with 12 killed at 60% of a quota, all PUTs got 503 before the fix. With it, and with those nodes killed or paused, the tenant wrote up to exactly 100%
across a change of leader, got 507, and wrote again after a delete. Each case ran once. With the other cell paused, every HEAD got 503 both before and after the fix,
presumably because that cell had the bucket's record.

**Cost,** by reading. While any tenant has a quota, the nodes answer a measurement for each controller instead of one. With half of the groups missing, the gateway threads
poll the nodes for the whole outage. Silent nodes delay a tenant's first write there: 30 PUTs took 2.2 s in the run above.

**Still open.** The sums are in memory. If all controllers have restarted during the outage, or the gateway reaches no controller, a tenant that the gateway has not yet measured
gets 503 with half of the groups missing. With fewer missing, it can pass its quota by their bytes. A controller that is cut off from a cell misses the changes there.
For that reason its sums end no refusal, so a delete in the seconds before the gateway's first measurement ends none either.

**Tests.** `CellOutageQuotaTest.WritesReachTheQuotaAfterAChangeOfLeader` and `TwoCellQuotaTest.*` failed without the fix, except the two `*CutOff*` cases, which guard against the first two options.
`KnownIssueCellOutageQuota.*` and `KnownIssueTwoCellQuota.*` restart all controllers, and are expected to fail.

## Outdated sums, and silent controllers

**Found by** the independent check of the previous fix, on real processes. The first two were regressions of that fix.

| How it showed | Cause | Fix |
|---|---|---|
| A follower was paused while a tenant deleted its objects and a cell failed. Once it led, the tenant got 507 at 68-80% of its quota. | It inferred the missing bytes from a measurement of any age. The leader's list and the gateways did too. | A controller discards its sums if the missing groups change during a gap of two attempts (10 s), and serves none that old. |
| With a cell and all controllers paused, first writes got 503, and steady writers stalled for 0.5-1 s. | The controller's timeout followed the nodes', so a round outlasted the previous result. | The gateway asks the controllers while it measures. |
| With one of two cells down, writes got 503 under a restarted leader, although a follower had the sums. | The gateway asked one controller. | It asks all, and prefers the one that it follows. |
| They also got 503 after the only quota was removed and set again. | The controllers discarded their sums with the last quota. | They measure until no group is missing. |

On real processes, once each, the tenant then wrote up to exactly 100% in the first, third and fourth case. In the second, all eight first writes succeeded within 4.1 s,
as before the regression, and only the first of 470 PUTs in a row was slow.

**Wrong guesses.** The leader first applied the age limit to its own last accepted measurement. With one of two cells down it accepts none, so it fell back to
its estimate as the nodes returned, and `TwoCellQuotaTest.*OneByOne` got 507. It now drops its sums only with the controller's.
The test of silent controllers passed without the fix over 10 s of virtual time. The first stall came after 12 s, so it covers a minute.

The age limit had a regression too. The next independent check stopped all nodes for 13 s, and one of three cells did not return. Every controller discarded its
sums, and the tenant reached 140% of its quota. A controller cannot tell that from being cut off, except by the map: it now keeps its sums if the groups that answer
have restarted during the gap. The tenant then stopped at 100% with three cells. With two, it reached 110%, as before the age limit; that is not traced. After a pause of all nodes the sums are still discarded (`KnownIssueCellOutageQuota.*Pause*`).
A last check found both errors of that rule, each a regression against the version in which only the leader measured. If one cell dies, one pauses for 13 s and one restarts,
the tenant reaches 140%. If a paused follower misses deletes and the restarts, and then leads, it gets 507 at 80% (`KnownIssueCellOutageQuota.Follower*`). I kept the fixes, since
these need three faults, and the earlier bugs one or two. An exact rule needs to know whether the nodes took writes in the gap.
The earlier check also saw a few writes accepted above the quota during staggered restarts, in 0.6.0 both before and after these fixes. It is not traced.

**Cost,** by reading. Each measurement of a gateway sends a request to every controller.

**Still open.** A cluster's first quota, if it is set during the outage, finds no sums: clusters without quotas would have to measure for that. By reading, the sums are
still outdated by the writes and deletes in a gap of under 10 s, or in a longer one during which the same groups return and fail again.

**Tests.** `MissedDeleteQuotaTest.*`, `CellOutageQuotaTest.FollowerThatMissed*` and `.SilentControllers*`, and `TwoCellQuotaTest.FollowerSupplies*` and `.*OnlyQuota*` failed
without the fix. `KnownIssueTwoCellQuota.*FirstQuota*` is expected to fail.
