# The latency of a tenant inside its reservation

Figures are from the simulator, on the sixth of `sold-out.toml` that journal 70 describes. The tenant asks for half of its
reservation, about 660 requests in a run, so a p99 is the seventh-worst request. Alone on the cluster its p99 is 5.4 ms.

## The bound

A disk does not interrupt an I/O. On a saturated one, a request waits for up to one whole I/O and then takes its own, so
twice the idle latency is just what a perfect scheduler gives. A slice of repair is twice as long as a tenant's I/O,
and a read avoids it only by choosing other shards.

## Steps

| Version | p50 | p99, whole run |
|---|---|---|
| Before | 8.8 ms | 70 ms |
| Tokens on credit (see docs/shares.md), with the ledger | 8.2 ms | 37 ms |
| No hedges for spare requests | 7.9 ms | 17 ms |
| The request's tag is ahead by 64 I/O times instead of 16; three seeds | 7.8 ms | 14-23 ms |
| Priority, its own quotes, and passing one forced slice of repair | 6.0-6.2 ms | 15-31 ms |
| No early hedges for other tenants' reserved requests | 5.8-6.2 ms | 10-16 ms |

The fifth row also includes the forecast of waits (journal 16), so its parts were not measured apart. Its tail rose
while queues were long enough for gateways to report that they shed bronze, which orders the disks by tier. The tiers'
queue targets were later raised by 4, to keep a sold-out cluster away from that state. The range is narrow: without that, a
tenant of the CI form falls 0.4% short, and with 8 to 10 a gold tenant of `brownout.toml` falls 0.15% short. The final
runs of journal 70 had 8 to 10.

In the last row, 8 s intervals after the first have a p99 of 9.0-10.7 ms. The first has 30-184 ms: a tenant's first
requests at a gateway have no tokens, and meet 2,000 others that start at the same instant.

Shorter slices of repair were not built. Each slice pays a seek, so halving the wait would cost most of repair's rate.
