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

**Still open.** Only the leader's memory has the missing groups' bytes. After a change of leader, a tenant that was below its quota, or that writes through a restarted gateway,
can pass it by those bytes. A delete in the seconds before the gateway's first measurement ends no refusal, which the low estimate did end. A fix needs the sums by cell in etcd or at the gateways,
which was not built. By reading, a leader that alone is cut off from a cell also misses the changes there, as before.

With one of two cells down, neither the leader nor a gateway can measure, so tenants with a quota get 503, where 0.5.0 let them write. No fix was tried; `KnownIssueTwoCellQuota.*` shows it.

**Tests.** `CellOutageQuotaTest.*` failed without the fix. `KnownIssueCellOutageQuota.*` are expected to fail.
