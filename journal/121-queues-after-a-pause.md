# 121. Queues and goodput after a pause of a saturated cluster

Figures are from the simulator at size scale 4096, one run each. 100 tenants saturate disks of 16 ms through 4 gateways, and all nodes
pause for 5 s. The bound is 10,000 queued requests.

| Change, with those above it | 18 × 12 disks, 4 KiB | 40 × 12 disks |
|---|---|---|
| Before | 11,996 | 15,024 |
| The cap on I/O starts after 4 I/O times of silence | 12,503 | 14,798 |
| A read does not move to another node that is silent too | 8,770 | 11,469 |
| A gateway halves its queue while much I/O is in flight | 8,780 | 10,019 |

The first guess, admissions before a stall is recognized, was wrong. Each read in flight had gone to all its copies. The last figure
still breaks the bound: in a load's first 200 I/O times the disks' drain fraction is stale, and they hold 14 requests each. A permanent
cap was rejected without a run, because writes need about 11 per disk to keep 95% busy.

## Goodput

The scenario of `qos_campaign` seed 254 missed 90% of its goodput in 5 of 40 seeds, and hedges took 5% of the disks. Longer delays for
requests with priority gave 4 of 40, and for large tenants 5. A trace showed spare reads that a gateway had started before it saw
congestion. The delay is now evaluated when a read is late: 0 of 40, and later 2 of 24 fresh seeds.

## Priority

Ordering requests with priority by their tenant's cost in flight did not lower the p99 of the tenant inside its reservation in
`sold-out.toml`. On 18 disks, during repair, it was 9.3-11.6 ms in 16 seeds, against 9.2-12.7 ms, and over the bound of 10.8 ms in 2 of
them either way. One run has under 300 such requests, so the test takes three seeds together.
