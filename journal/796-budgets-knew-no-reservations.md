# Budgets knew no reservations

Found by the independent checks of 0.5.0's guards, promises and clients. Slow uploads of six tenants left a gold tenant 0 of 75
reads. Throttled tenants took its connections, and left its listings 5% of the reservation.

`TenantBudget` let each tenant take three quarters of what was free. That converges to equal parts only if grants are released,
and a slow or throttled client keeps its own for a long time.

A quarter of each budget is now guaranteed to the tenants with a reservation, in proportion. A small tenant's part is less than one
grant, so another eighth is kept for the first grant of any such tenant. Serving reserved waiters first lost, since it also needs
a release. A listing now takes its shared grant after the admission, and returns it before it waits for the limit.

The cost: while any tenant has a reservation, one without gets at most 47% of a budget instead of 75%. More small reserved tenants
with slow clients than the eighth has grants can still keep another small one waiting.

Tests: `GatewayResourceTest.SlowUploadsLeaveBufferMemoryToAReservedTenant` and `ThrottledListingsLeaveGrantsToAReservedTenant`,
two in `TenantBudgetTest`, and `test_other_tenants_leave_a_connection_to_a_reserved_tenant`.
