# Idle gateways withheld a reservation

Found by the independent check of 0.5.0's scheduler. An idle gateway lost its link to the sequencer, and a tenant at another gateway got a
quarter of its reservation. The same happened while all reports were lost.

## Cause

Shares rise only while one sequencer hears every gateway. Otherwise a new flow keeps one over the number of gateways, and the rest is
held for gateways that may never have seen the tenant.

## Fix

The leases already tell every gateway which others live, through a majority of the group. While no sequencer hears all gateways, each
renewal now also lists the gateway's active tenants. A member that has a current list from every leased gateway returns the count for each
tenant, and the active gateways share it equally. A sequencer that hears only some of them grants the sum of those shares.

Relaying reports through another member lost, because it cannot help when all reports are lost. Ignoring the unheard gateway lost, because
it grants a reservation twice.

## What it does not cover

- It needs the renewals. `drop_feedback` does not drop those; if they fail too, the earlier shares return after 2 s.
- A gateway of 0.5.0 sends no list, so the shares stay as they were until all gateways and one voting member are upgraded.
- When a gateway becomes active, the others keep their larger shares for up to two renewals, 0.5 s.
- Active gateways get equal shares, whatever their demand.

`spec/fallback.pml` checks that with stable links the rates sum to exactly the tenant's. It catches three planted bugs: no counts, counts
without all lists, and a sequencer that ignores the counted shares. My first model had the counts in every configuration, which hid two
of the older planted bugs.

Tests: `ActiveShare.*`, `ActivityTable.*`, `ReservationScenario.LostReports*`.
