# Fixed concurrency capped reservations

Found by the independent check of 0.5.0's promises. On an idle cluster, listings reached 43 pages/s whatever the reservation, and
one PUT of 96 MiB reached 53% of it.

A gateway ran one listing of a tenant at a time, and a transfer had at most eight stripes in flight. Both bounds now follow the
reservation. A tenant runs as many more listings as it has reserved for 250 ms, up to 32. A transfer's window is the reserved
stripes in eight shard times, and may take up to half of the buffer memory. Pricing a page by its entries lost, because it would
only lower what the reservation is worth.

**The PUT is fixed only in the simulator.** On real processes on a loaded machine it takes 2.7-3.1 s, against 3.1-3.2 s before and
a bound of 2.17 s. The window is no longer the cause: it has 39 stripes, which finish in 0.2-0.4 s. The gateway receives one stripe
every 20-45 ms while it uses 14% of a core. I suspect the event loop's batching, with several passes per stripe, and did not trace it.

The cost: a tenant with a large reservation can run 32 listings at each gateway thread, also beyond its reservation.

Tests: `GatewayResourceTest.ConcurrentListingsGetTheReservation` and `OneLargeUploadGoesAtTheReservedRate`.
