# Four ways in which a burst or a pause took a reservation

All were found by the independent checks of 0.5.0.

**Idle gateways held the queue bound.** A burst of 750 reads through one of 16 gateways was refused, and the tenant was 43% short. Each
gateway has an equal part of the bound, and guaranteed a tenant an eighth of its reserved part of that. A tenant that uses few gateways may
now queue there three eighths of what it leaves at the others. If all tenants do, the gateways hold up to 1.4 times their bound of 6,144.
Test: `ReservationScenario.ABurstWithin*`.

**Savings had priority without a bound.** 500 small tenants spent their overdrafts at once, and gold was 10% short. A request that its
rate does not pay for within one allowance now has priority only while less than a window of such work is in flight. Bounding it by all
work in flight lost: after a pause the window is full of spare work, and seed 50 then broke `degraded` and `overload`. About 40 of the 500
small tenants are still one request short, as before. Test: `ReservationScenario.BurstsOfMany*`.

**A pause of all nodes shed every tier.** Requests that were released meanwhile kept a deadline of 10 s. With fewer than five nodes up no
group answers, so deadlines now assume the whole reservation. Not shedding at all lost: the reserved releases piled up in the sockets, and
`QueueBudgetTest` held 11,728 requests. A released request also gets a new deadline at its next I/O once its tier
fits again. That alone did not suffice, because the first I/Os start before the map shows the nodes. Tests:
`ReservationScenario.RequestsFromAPause*`, `SequencerClientTest.TheDeadlineOfAShed*`.

**Low estimates filled the quota.** 64 large reads were released at the price of earlier small ones, and the tenant got a window's quota at
once and then nothing, over and over. Once corrections have overdrawn a limit by one burst, a dearer read is refunded and returns to the front
of the queue at its true price, which costs it one more grant. Keeping the whole debt cannot help, because the first burst is the harm.
Test: `ThrottledTransferTest.ABurstOfLargeReads*`.
