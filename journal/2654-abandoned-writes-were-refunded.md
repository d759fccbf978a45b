# Abandoned writes were refunded (record-6)

**Found by** the check of a client's record against every promise. On a sold-out cluster, a bronze tenant that closed its PUTs after 0.5 s used 84% of the disks with a
reservation of 65%, and gold got 70-87% of its own.

## Cause

A failed request is refunded, up to a quarter of what its tenant is charged, because only completions count toward a reservation. But the I/O of a request whose client has
left stays queued at the disks. So that tenant's reserved work was 1.25 times its reservation, which a sold-out cluster does not have.

The case already held before this fix (gold 108%): since record-1's fix, an overloaded queue serves requests that can still finish, so with 0.5 s most now do.
The cause was still there. With clients that leave after 100 ms, less than a write takes, gold was short again in the simulator (134 of 140 units/s).

## Fix

A ticket knows its client's cancellation, and such a failure after the first I/O is neither refunded nor earns credit for later refunds.
Refunding as spare work instead would also have changed the failures that the cluster causes, which a reservation is owed.

**Cost:** a client that gives up during a stall of the cluster pays for those requests.

**Left:** a request that fails at an announced deadline is still refunded. The disks drop its expired I/O, so it has used less, but a deadline that ends between the shards and
the commit could still gain up to a quarter.

## Test

`AbandonedWrites.TakeNoMoreDiskTimeThanTheirTenantHasReserved` fails without the fix. In record-6, gold now gets 171-179% of its reservation.
