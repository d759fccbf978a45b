# The queue bound was divided equally, and first requests had none (R5, J28)

**Found by** the `realistic` campaign. All figures are from the simulator, on modeled disks.

The bound was too tight and too loose at once.

- A tenant that used two of 16 gateways could queue only in their parts, 384 requests each. Its clients spent their attempts on refusals, and at the end of its burst it was 157 requests short (seed 110061), or 655 (110044).
- Every reserved tenant could queue one request at every gateway. Seed 30 held 14,905 requests without any pause, where the promise allows 10,000.

## Options

| Option | Verdict |
|---|---|
| A bound by time, under a fixed cap for each gateway ([1580](1580-queue-space-and-report-budget.md), 684ef5af) | It broke bursts, because of the fixed cap. Not revived. |
| A busy gateway borrows what the others leave, and they keep their parts | In a pause, the borrower's queue does not drain while the others fill theirs. That holds twice the bound. |
| Each gateway gets an equal part of the *free* space (chosen) | The parts always sum to the bound. With an even load, nothing changes. |

The sequencers already know every waiting request. Each reply now says how far the gateway's count is from the mean, and the gateway adds that to its part. Between replies it counts its own growth, so in a pause
all gateways together grow only by the free space. A paused gateway's requests count until its session ends. An old sequencer sends zero, which is the old rule.
The tenant's threshold was already a multiple of the free space. It is now multiplied by the number of gateways that the tenant leaves unused, which replaces the three eighths of [764](764-bursts-and-pauses.md).

A reservation needs a few waiting requests in the cluster, not one at every gateway. So a grant now carries the tenant's count. Beyond the bound, first requests get another quarter of it, and the tenants with the fewest waiting get that first.
A refusal has the count refreshed, or a stale one would lock the tenant out of that gateway.

Repair alone passed the bound too: with 60 nodes of 12 disks, every disk rebuilt three stripes at once, and the cluster held 11,743 requests. Each now rebuilds two if the targets together would queue more than 120 reads per node.
One would also fit a pause, but it leaves a target idle during its reads, so it was not tried. The effect of two on the repair's duration was not measured.

**Cost:** in seed 30, which now keeps the bound, the refusals leave 246 tenants up to 3.6 requests short, instead of 28 up to one. A grant and a reply each grow by one integer. The requests of a killed gateway take space for 10 s.

## What remains

A reservation times its timeout can exceed any bound. Seed 110237 would need 4,000 requests for each of two tenants, beside 55 others that saturate.
The gateways still do not count repair's I/O, so a pause during a large repair can pass the bound.

## Tests

`QueueBound.ABurstThatTheReservationServesInTimeIsNotRefused`, `QueueBound.HoldsWhileEveryDiskRebuildsShards` and `OverloadScenario.ThousandsOfReservedTenantsObeyTheQueueBound` were expected failures.
