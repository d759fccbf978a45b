# Overdue requests took repair's share

Found by the independent check of 0.5.0's scenarios. A disk failed during the rebalancing of a saturated cluster, and the sources and
targets gave repair 13.7% of their time on real processes and 14.4% in the simulator.

## Cause

A few targets had no repair to serve as sources, so the other disks had to give more than 15%. The pacer raised the share to 1, and they
still gave 16.2%, the rate of the floor's bucket. The share comes after overdue requests, and a saturating tenant with objects of several
stripes always has one, since their deadlines ignore its queue. I first suspected too few workers; the disks' counters ruled that out.

## Fix

An overdue spare request yields one turn to repair while repair is behind the part of its share that the reservations leave. The pacer
also counts a shortfall below the floor three times, which [662](662-why-double-dip-is-marginal.md) had tried for the last window of a repair.

| Version | Result |
|---|---|
| While repair is behind, only reserved requests go before it | The floor held, but the p99 of `SoldOut` rose from 9 ms to 12-15 ms: in a sold-out cluster repair never catches up, and overdue requests starved. |
| Repair takes every turn of an overdue spare request | One such request at the head let repair pass reserved ones, which an existing test caught. |
| **It takes one turn** | The floor holds in the scenario's three seeds. |

The cost: a share above the floor, also one that an operator or `repair_deadline` sets, now really takes its time from spare work.
The scenario still breaks `weight` in the simulator, as it did on real processes before.

Tests: `RepairShare.*`, `RepairPacer.LastWindowOfARepairKeepsTheFloorInUsefulIo`, `ReservationScenario.ADiskThatFailsDuringRebalancing*`.
