# Traffic classes took the room for other tenants' first requests (classes-take-first-grants)

**Found by** the independent check of the clients, as a regression of [2686](2686-classes-shared-buffers-and-connections.md). Four reserved tenants with one added class each ran slow uploads. A fifth, which held nothing, got 503 for every large GET, or for every connection.

**Cause.** That fix divided the whole eighth that is kept for first requests among the classes, by rate. The classes of the tenants with most of the reservations therefore took nearly all of it.

**Fix.** A class gets such a grant only while half of the eighth remains. Taking it from the tenant's own guarantee was not built, for the reason in that entry.

**Cost.** Under pressure, the classes together have half as much, and the first to ask can use it up.

**Test.** `TenantBudgetTest.ClassesLeaveRoomForTheFirstGrantsOfOtherTenants` fails without the fix. The check's script holds for buffers and for connections.
