# GETs of a plain object starved the tenant's cheap requests (open)

**Found by** the independent check of 0.6.0's clients, and left open by [1380](1380-multipart-reads-starved-cheap-requests.md).

**How it showed.** Thirty clients read an object of four stripes at six times the tenant's limit. About half of its HEADs got `SlowDown`.

**Cause.** Such a GET waits at the price of at most one stripe, so the order by price moved a HEAD ahead by only 0.5 s. The credit of 1380 followed only GETs of multipart objects.

**Tried** in a79b20ec, and reverted. The first stripe of any transfer of a limited tenant granted that credit: waiting requests of one operation with an exact price went first, for the price of that stripe.
1380 had left this out because it might change the campaign. 36 `realistic` seeds with `--transfers` have the same results with and without it.

**Cost**, in the simulator with three seeds. A small GET has an estimated price too, so it gets no credit. Beside those readers and three writers, 20 of 180 small GETs succeeded instead of 54,
while the successful requests of all kinds rose from about 535 to 965 per run. Without writers, nothing changed: 58 of 180.

**Why it lost.** Its independent check found a worse cost on real processes. At a limit of 30, beside three clients with HEADs and three with large PUTs, 24 readers completed 4 GETs in 85 s instead of 24, in each of three runs.
That cause is not traced. The fix had only moved the refusals to other requests.

**Not built.** A lookup before the queue would give every GET an exact price. But a multipart GET would then pass for a cheap request, and a throttled tenant's lookups would be unbounded by its limit.

**Test.** `KnownIssueThrottling.Heads*` stays an expected failure.
