# One sequencer per tenant replaces the token pools

**Problem.** The first design kept a tenant's rates with token pools on the nodes, a coordinator for spare capacity, and
ledgers at the gateways. Each broken seed had added a rule: 7,732 lines and 232 constants. On a wide generator it broke
the `limit` promise on 201 of 997 seeds (simulator).

**Decision.** One sequencer orders all requests of a tenant: first by reservation, then by weight while the cluster's
window has room. Gateways get overdrafts, so an uncongested request waits for no round trip. Disks order by one deadline
per I/O. Both designs ran side by side from 1c35d59; 9d47c1b deleted the first. The new one has about 5,300 lines and 70
constants (6,229 and 82 with the policy interface, the baselines and the registry). Entry 241 compares them.

## Options that were measured

Simulator, seeds 1 to 312, counting seeds that break any promise. The pairs come from different builds, and a difference
of a few seeds is noise.

| Option | Broken seeds | Result |
|---|---|---|
| Savings of 10 s per tenant, or none | 122, 123 | Removed. |
| One counter, or a separate bucket for the reservation | 125, 123 | Separate. |
| Disks refuse nothing, or refuse at longer queues | 124, 127 | No gain. |
| Longest disk queue of 10, 14 or 16 I/Os | 116 to 123 | No trend. |
| Refusal an eighth of the timeout early | 128 | No gain. |
| Rounding margin of one request, or half | 120, 121 | Half: a whole one broke `weight` on 3 of 4 seeds of `sold-out.toml`. |

No constant moves the count, so the remaining failures are not a matter of tuning.

## Faults found on the way

- The history of a tenant's window was dropped by estimated prices. With true prices, 16 tenants fell short instead of 143.
- Every idle tenant saved a whole window, and the sum defeated the shedding order. A tenant now saves its part of one.
- Refunds after a stall refilled the reserved bucket, and 12,000 requests queued at the disks.
- The stripes of one object completed out of order, so a limit that held at the gateway broke at the S3 client.
- The disks applied the weights a second time.
- When CPU time was short, a gold tenant under its reservation waited for grants from a slow node, and behind spare
  requests that were waiting to resume. Five tests of `cpu_shortage_test.cpp` failed. Such a tenant now uses its overdraft
  whatever is queued, and reserved requests resume first. Letting them skip that queue cut a saturated gateway's goodput
  to 69% of its peak, for a reason that is not known.

## Status

The status used to name a tier as shed above 90% of capacity without repair, and above 80% with it. It now calls the
scheduler's `plan_shedding`, which guarantees 80%. Between the two it names a tier that may still get its reservation.
