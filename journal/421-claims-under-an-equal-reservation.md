# Claims when the limit equals the reservation

**Problem.** Such a tenant's windows must stay in a band as wide as its allowance. It fell 1% to 3% short, and once got nothing
for 6 s after a power loss (entry 365). Figures are from the simulator.

Of seeds 1 to 400, 77 had a short tenant with a limit. In most, the tenant was nowhere near its quota, or the sequencer had
released a burst and then paused to repay it. Four faults were the claims'.

| Fault | Change | Gain by itself |
|---|---|---|
| While a reply waited for quota, nothing was admitted. When quota returned, the disks had to start first. | Admit as much as will leave the window within 1 s, and wake at the exact expiry. | 1,000 units/s, 100 ms of burst, 1, 4 and 16 gateways: worst windows of 9,933, 9,952 and 9,955 became at least 10,000. |
| A claim asked for all waiting replies, at every age. A dead gateway held that for 11 s. | Ask only for what was free at the last read, or is about to expire. | Three of four gateways lost: 580 units of 2,200 in the next window became at least 2,000. |
| Blocked gateways polled by raising their claims, which blocked the others, and each kept a part of a price. | Poll by reading, and give the part back for the first second of a wait. | Short windows of 590, on 3, 16 and 64 gateways: 4, 98 and 18 became 0, 0 and 1. Always keeping the part: 0, 181 and 24. |
| A gateway without a waiting reply gave freed quota back only every 50 ms. | Every 10 ms while the tenant lacks quota. | `flapping-node.toml`: 39 short windows of 5,400 became 17. |

The second is the likely cause of the 6 s. A power loss under even load did not show it: service resumed after 2.5 s.
The third adds only reads that raise no bound, so `spec/share.pml` still covers the protocol.

## What may be refused

Let *B* be the allowance, which is at least the dearest request *c*. Whenever completions leave the window, complete further
requests until it holds 10 *R* again. It then holds less than 10 *R* + *c* ≤ 10 *L* + *B*. So **for every limit at or above the
reservation a schedule exists**, whatever the sizes, and the controller knows neither sizes nor timeouts. No tenant's own settings
can be refused on that ground, and none of the campaign's seeds is.

A set of tenants can. One that is backlogged with 4 KiB reads of distinct keys needs ⌈10 *R*⌉ of them in every window, each one unit of
disk time. If those sum to more than the whole capacity, no schedule exists. The controller now refuses that, with the figures.

## What remains

Where 10 (*L* − *R*) + *B* < 2 *c*, the only schedule replaces each completion at the instant at which it leaves the window. Any margin
for the limit then costs a window of the reservation now and then. That is about 4% of the seeds, and the five smallest tenants of
`flapping-node.toml` (allowances of 1.5 to 2 requests), which still break. With several gateways, quota takes tens of milliseconds to move,
so an allowance of about two requests is short too. A least allowance of two stripes
would serve most of them. It was rejected because it weakens `limit`.
