# A class's slow uploads took the buffers of its tenant's other classes (R18)

**Found by** the checks of 0.7.0. Beside 84 slow uploads of a batch class, the reserved class of the same tenant did not get its ten GETs served.

**Cause.** `TenantBudget` had one account and one queue for each tenant. The uploads held the tenant's share, and the GETs waited behind further uploads. Connections use the same budget.

| Option | Judgement |
|---|---|
| Each class counts as a tenant | Each slow class takes three quarters of what is left, so one tenant could lock out all unreserved ones. Not built. |
| Divide the tenant's guarantee among its classes | A tenant that uses one class would lose most of its guarantee. Not built. |
| A queue for each class, and a part of the eighth that is kept for first grants | Built. |

**Fix.** A grant counts for the tenant while the tenant can get it. Otherwise the class may take one grant, or a part of that eighth in proportion to its rate. The rate is the one that the CPU scheduler uses:
the class's reservation, and an equal part of what the classes leave of the tenant's. It applies to buffers in both protocols, and to S3 connections.

**A regression (fixlast-1).** The independent check of the fixes found that small uploads of one class starved the large requests of another: each freed piece went to whichever queue's head fitted.
Only the class whose turn it is may now take a grant of its tenant. `TenantBudgetTest.ALargeRequestGetsItsTurn*` fails without that.

**Cost.** A reserved tenant with classes can hold a first grant for each. Under pressure, fewer small tenants then find room in that eighth. Their guarantees are unchanged.

**Open.** The classes of a tenant without a reservation only take turns when memory is released (`KnownIssueTenantBudget.*`). Native connections are not divided.

**Tests.** `GatewayResourceTest.SlowUploadsLeaveBufferMemoryToAnotherClass` was an expected failure. `TenantBudgetTest.AReservedClassGetsGrantsBesideItsTenantsOtherClasses` also shows that further classes add nothing to a tenant's share.
