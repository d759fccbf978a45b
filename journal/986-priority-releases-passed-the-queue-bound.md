# Releases with priority passed the queue bound

Found by the independent checks of 0.5.0, and left open by [entry 800](800-open-bugs-of-the-gateway.md). After a pause of all gateways,
the cluster queued 12,580 requests.

A trace showed 4,760 units in flight at one gateway, 4,669 of them with priority, against a window of 815. A short request under its
tenant's reservation ignores the window, and 500 tenants had saved for such requests.

A released request now waits in the queue of resuming requests while the gateway's work in flight exceeds both its part of the bound and
1.5 windows. It is refused if that queue is full.

| Attempt | Peak |
|---|---|
| Waiting without refusals | 41,000 |
| Refusals, with the threshold relative to the mean in flight, as in entry 800 | 14,000: the mean follows the burst within 100 ms |
| **Refusals, with an absolute threshold** | **Under 10,000 in four of four seeds** |

The cost: in such a burst, a request within its reservation can be refused. The disks then have more than a window of work. From about
600 nodes, 1.5 windows exceed the bound, so there the nodes' own caps must keep it; I did not measure that.

Tests: `OverloadScenario.SavedReservationsObeyTheQueueBound` and `test_the_queues_keep_their_bound_after_a_pause_of_all_gateways`.
