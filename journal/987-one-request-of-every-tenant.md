# One request of every tenant passed the queue bound

A known issue without a test. 4,000 backlogged tenants at four gateways queued 14,383 requests, because a tenant could always queue one.

Once the requests of unreserved tenants fill a gateway's part of the bound, such a tenant now keeps that right only if its weight is worth
eight positions. The cost: the others are then served in the order of their arrivals, not by weight.

**It stays open for tenants with a reservation.** A tiny one needs a request queued at some gateway when its turn comes, and no gateway
knows the others' queues.

Tests: `OverloadScenario.ThousandsOfTenantsObeyTheQueueBound`, and `KnownIssueOverloadScenario.ThousandsOfReservedTenantsObeyTheQueueBound`.
