# 131. The tokens that a gateway issues to itself

All figures are from the simulator. The shipped campaign broke `reservation` in only 3 of seeds 1001-1400, so I also drew
harder scenarios with a throwaway generator: up to 72% reserved, moving and on/off saturation, policy changes, objects of
three stripes and up to four faults. 18 of 240 broke `reservation`, and 15 of those lost feedback.

## After the outage

The owner charged all self-issued tokens when the reports returned, as if they had just been spent. That stalled a tenant at
95% of its reservation for 200 ms (seed 1229), and erased the catch-up of one whose quota had run out (seed 272). A prompt
charge would have left room for the tokens that the pool discarded meanwhile, so those now pay first. With the refusal of
[130](130-stale-leases-and-policies.md), this cured seeds 272, 1229 and 1350, and 5 of the 18.

Forgiving every token of a silent gateway was too much: the overflow then started credit for a saturating tenant. Also
emptying the pool of a tenant without a limit did not help `weight` at 40 nodes (4 of 8 seeds either way), and was dropped.

## During the outage

A client with a bounded number of requests gets *G* times the rate of its slowest gateway. The fraction came from one summary of
the demand, backlog included, and was 0.15 instead of 0.33 in one run.

| Fraction | Seeds that break `reservation`, `double-dip.toml` at 14 nodes |
|---|---|
| Mean demand over 4 s | 5 of 16, by up to 17% |
| **The even part, unless arrivals differ by more than their sampling error**, and a deeper bucket | 3 of 16, by up to 6% |

Always taking the even part was not run: it would starve a client that really sends 60% to one gateway. With accurate
fractions, the tight tenants' factor of 1.15 only exhausted their quota after 5 s. At 1.04, the scenario of seed 272 holds in
8 seeds of 8. But 8 gateways waste more than 3, and 1.04 broke the scenario of seed 3262 in 5 seeds of 8. With 2% per other
gateway, both hold in all 8.

## Credit

A tenant that starts to saturate spends the credit of every gateway as reserved requests: up to 1.4 s of its reservation,
which put 50 requests on each disk of a small cluster. Making the excess spare at the disk until it is due failed, because
a longer latency then raised the excess. Credit now stops when too much is in flight, and for 10 s after a tenant saturated. The
second rule, with the halving of [132](132-order-of-reserved-requests.md), took a set of 62 hard runs from 21 failures to 18.

## What remains

Of 38 scenarios that broke in some version, 15 still do, most by under 2% and the worst by 11%. Nearly all combine lost feedback
with a tight limit, moving load or on/off saturation. Of 120 fresh hard scenarios, 0.2.0 breaks `reservation` in 14 and `limit` in 1.
With these changes, and those of the same time to weights and repair, 4 break `reservation`, the worst by 20% with moving load.

The shipped campaign shows no gain: 4 of seeds 2001-2300 and 3001-3300 broke, 3262 included. Seed 2025 lacks one write when a
disk slows down in a group that has lost a member. Seed 3179 is a tight tenant on 8 gateways, 0.4% short. In seed 3232, on/off
tenants start while 2 of 12 nodes are down, and the queues take a tight tenant 5% short. 0.2.0 breaks the last two as well.
