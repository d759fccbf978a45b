# Requests expired at the end of a burst (R9)

**Found by** the `realistic` campaign ([1700](1700-realistic-seeds-again.md)). All figures are from the simulator, on modeled disks.

A tenant that saturates and then stops, mostly with a timeout of 1 s, was a few requests short. While it saturates, other requests replace those that expire. At the end, none do.

## Causes

A list of every attempt of the short tenant showed two causes, where 1700 had presumed only the second.

1. **The gateways took turns, however long their queues were.** In seed 110173, some of 16 gateways answered within 0.2 s while others refused each request after 0.8 s. One request was refused nine times in a row at one gateway.
2. **A request needs time after its release.** With a timeout of 1 s, the gateway keeps 100 ms for the reply, 100 ms for the I/O, and 110 ms for a write's commit. The promise's server keeps 100 ms in all.

## Options

| Option | Verdict |
|---|---|
| One order of arrival over all gateways | Not built. A batch job on one gateway would delay the tenant's interactive client on another, and a transfer's stripes would wait behind whole queues. |
| Gateways whose requests are about to expire pool their turns, earliest expiry first (chosen) | A gateway with time to spare, or with a transfer, keeps its turns. |
| Always run ahead of the rate by the lead time | It does nothing for a window that starts later in the burst. |
| Release an expiring request ahead of the rate, only while the rate could finish the whole queue (chosen) | A lasting overload fails that test, so the *advance* is still there at its end. |

The first version charged the advance for every such release, and ran out within a second (seed 110134). Most of them only delay the next regular release, so it is now charged only what the reserved tokens forgive.

Existing tests rejected three more generous versions:

- Without regard to the limit, `SequencerFailover.*` had gaps of 148 ms instead of 51, and a tenant whose limit is its reservation was 4% short. The claims made it pay for the advance a window later. It now takes at most a quarter of the burst allowance.
- With a timeout of 400 ms, an overload of twice the rate passed for a queue that could finish. The advance is now at most 40% of the time that a request can wait.
- A single request that the reservation could not finish in time was released. That case stays with the older rule, which has an exact clock for it.

**Cost:** a tenant can get 0.4 s of its reservation plus two requests early, and 3% of its reservation in the long run. It repays both from its share by weight.
Where the disks cannot serve the reservations anyway, that lengthens their queues: seed 110145 went from 8 requests short to 60, although an overfull window stops the advance.

## What remains

A tenant whose limit equals its reservation gets no advance (seed 110134), and neither do tenants with traffic classes.

## Tests

`ExpiringQueue.*`. [2624](2624-the-campaign-by-cause.md) has the counts.
