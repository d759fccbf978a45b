# Lookups without a quorum stalled other tenants

**Found** in [1370](1370-blocked-requests-filled-the-window.md), and left open there. With five members of a group down, 400 clients that retried one of its keys delayed another tenant's reads by seconds.

**Cause.** Such a request is admitted, and then retries its lookup for 8 s. It counts in the window meanwhile, and uses its tenant's reservation.

**Options.** Marking the lookup as blocked would free the window only after a stall, and would still use the reservation. Writes already wait before their admission, in `QuorumGate`.

**Fix.** GETs, HEADs and deletes wait there too, while the map shows fewer than five members up, no migration source is up, and fewer than five members answer the gateway.
The map comes first, so a healthy read checks no connection, and lookups still hold back new work during a pause that the controllers have not noticed.

**Cost.** Such a request notices the group's return only at its next retry, and then queues as a new one. The gate holds at most as many requests as the queues have room for.
With and without the gate, the same seeds among 1-31 of `qos_campaign` (`stress`) break a promise. The margins of two that fail either way get worse: seed 12 from -0.57 to -0.59, and seed 30 from -0.25 to -0.33.

**Test.** `BlockedLookupTest.LookupsWithoutAQuorumDoNotStallReads` was an expected failure.
