# 65. Reservations and the repair floor while feedback is lost

`double-dip.toml` at 600 nodes broke `reservation` for 38 tenants and averaged 12.1% repair in its worst window. Figures
are from one run each, in the simulator unless stated.

## Tenants inside their reservations

A request without feedback was spare, so it queued behind saturating tenants and repair's catch-up. The three largest steady
tenants' p99 went from 110 ms to 600-1,100 ms, and they are allowed 200 ms.

| Option | Verdict |
|---|---|
| Send the reserved flag outside the feedback | It only weakens the fault. |
| Keep the queues shorter | Reservations and repair alone may fill 95% of a disk, so arrival order cannot meet the bound. |
| Serve the tenant with the least recent service first | It puts a large tenant inside its reservation last. |
| **Remember each tenant's last feedback, in 1 KiB per disk** | p99 of 130-260 ms, and 1 tenant short. |
| **That, ordered by the evidence against the tenant, and by arrival among due requests** | On real processes it held in one run of three. In the others one tenant lacked one 4 KiB read. |

The last step is for restarted nodes, which know no tenant and at first prefer everyone's requests.

## A real double dip

A gateway that restarted while all reports were lost thought it was alone, and issued itself the whole reservation. At 14
nodes the large tenant ran at 330-370 units/s of 242, and a limited one got 71% of its reservation. The gateway now assumes
an even part among the gateways that the claim group lists, and the worst window became 96%.

A more generous fallback (at least an even part, 0.5 s deep) cured tight tenants, whose closed-loop clients pile up at the
gateway with the smallest fraction. Given to every tenant, it showed as 11% too much spare service for the large one, so only
tenants with a limit have it.

## The average repair floor

Wrong guess: repair's catch-up needs the gateways' congestion signal, which is feedback. That was true and is fixed, but
the worst window only went from 12.1% to 12.3%.

The cause is the shape of the repair. One lost disk of 600 leaves 100 groups on about 470 disks. A disk that serves three
groups gives each a third of its floor, and every rebuild waits for its slowest source, so the disks that serve one group
idle. The controller now raises the share by the overlap *m*, out of unreserved capacity. With a factor of 1 + 2 / *m* the
average held on real processes, but repair took 29% of its disks and left little spare service. The factor is 1 + 1.25 / *m*.
At 18 nodes of 12 disks *m* is about 50, so nothing changes there until the last groups.
With that factor `repair_floor` held in both real runs, at 24%.

## What remains

`weight` broke in all three real runs, by 23%, 10% and 16% of the expected spare service. It held before, when repair took
16% and the spare service was twice as large. The error is 500-900 units in 30 s, under 2.5% of the reservation. Refilling a light tenant's
fallback with every grant was meant to cure the one late read, and did not.
