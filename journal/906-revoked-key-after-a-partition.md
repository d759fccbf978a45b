# A revoked key worked after a partition

**Found by** the independent check of the operator's tools, on real processes.

**How it showed.** A gateway was cut off during `rotate-keys`. Requests with the old key arrived 5 s later, and the link then returned. All 8 got 200, and
4 objects were overwritten. In the simulator, a pause and the native protocol show it too.

**Cause.** A request was authenticated with a table of any age. [The polls](232-revocation-through-the-nodes.md) ran beside it.

**Fix.** The poller records when a majority of one group last confirmed the table. If that is over a second ago, a request waits for a round of polls
after its first lookup, and fails if its tenant's keys have changed. The table's version in the nodes' replies would need no timing, but would stall all requests at each change of any tenant.

**A wrong guess.** My first fix waited at the request's arrival. Those requests bypassed the queue bound, which an existing test caught.

**Cost,** counted from the code. The first requests after a pause or partition wait one more round trip. So do some requests of a gateway whose round trip
to the nodes exceeds 450 ms.

**Tests.** `RevocationTest.RefusesARevokedKey` and `PolicyChangeTest.*WhenItsLinkReturns`, which failed without the fix.
