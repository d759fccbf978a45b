# When a disk serves tiers in order

All figures are from the simulator, on 18-24 disks.

## The problem

Gateways shed a tier by letting disk queues grow to 20-34 requests. A higher tier that waits in those queues loses
nothing in the long run, but if its latency rises by 300 ms, the window around that rise loses its whole margin of 3%.
Serving the tiers in order avoids that. On a cluster that is merely full, it makes bronze wait at every busy disk.

| Tiers in order when | Brownout | Sold out |
|---|---|---|
| Over 32 requests are due | Gold 0.2% short when all disks slow down at once | Held in 2 of 2 runs |
| Over 16 | Not run | Bronze or silver up to 6% short in 2 of 2 |
| Over 24 | That case holds. On 5 ms disks, gold up to 1.3% short in 3 of 4 | Held in 2 of 2 |
| **Over 24, or gateways report that they shed a tier** | Held in 4 of 4 | One small tenant 1.1% short in 1 run |

The sold-out runs use the harder first draft of that scenario ([06](006-sold-out-cluster.md)), and other fixes were made
between the rows. A queue length alone cannot tell the two situations apart. The gateways can, and they already say so:
a request carries its level's virtual time only while that level is congested.

## What still breaks

In the first draft of `brownout.toml`, capacity fell to 43% and returned all at once. Bronze got nothing, as the order
demands. The checker owes a saturating tenant its whole rate from the instant of the recovery, so the window that ends
100 ms later was owed 8 units and had none. Queues that are 30 deep do not drain in that time. A trickle for a shed tier
would cover large tenants, but it breaks the order, and was not built. The scenario was made easier for a while;
[76](076-recovery-from-a-brownout.md) has the real cause and restores it.
