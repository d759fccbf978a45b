# Refusing decoded ranges (record-8, open)

**Found by** the check of a client's record against every promise. [2656](2656-decoded-ranges-overloaded-the-disks.md) has the cause: with two nodes down, a sixth of a bronze tenant's small ranges take six reads, and it gets 75% of its reservation.
The check of that fix noted that the case would hold if the gateways refused such ranges first.

**Tried** in 28bacee2, and reverted. While the disks were congested, a gateway refused 93% of the ranges whose shard was missing, before any I/O, which refunded them.
The case held: bronze got 121% and gold 126%, in one run on real processes with modeled disks.

**Why it lost.** The case's clients draw another range after each refusal. A real client needs the bytes that it asked for.

- With three attempts, it fails on 0.93³ = 80% of those ranges. Today it reads all of them, at three quarters of its rate.
- A lower fraction does not help enough. Beside gold, about 810 units/s are left. If a fraction q of those ranges is decoded, a served range costs (5/6 + q) / (5/6 + q/6). So 620 per second need q below 0.33, and 30% of them would still fail three times.
- A client that repeats a range until it succeeds causes the same load as before, and gains nothing.
- The refusals hid the shortage: `DecodedRangeTest` failed, because the status no longer named `reconstruction`.

That would trade the promise that objects stay readable with two nodes down for a rate that counts only the easy ranges. A gateway could serve a range on its second attempt, but a retry may reach another thread or gateway, and it would help only clients that give up.

The bug stays open, with `test_reservations_hold_beside_reconstructed_ranges` as its expected failure. Bronze is shed in the promised order, and the status says why.
