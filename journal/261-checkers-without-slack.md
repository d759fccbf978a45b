# Checkers without slack

## Problem

The checkers granted things that no promise grants, and shared formulas with the product, so a change of the product moved the
bound with it. Three parts of the promises had no check.

## Changes

| Was | Is |
|---|---|
| `degraded` owed what fits into 97% of 80% of capacity. In the unit test that was 41% of a tier where 62% fits. | All that fits. |
| One excused attempt excused the request for all its retries. | It arrives at the ideal server again when the excuse ends, 2 s after the outage or after its attempt at the lost gateway. |
| One excused request took a tenant out of `weight`. | It takes 10% of the tenant's outstanding work, or a total outage. |
| `limit` called the product's function, which adds up to four stripes when the limit is near the reservation. | limit × `burst`, or one stripe. `check/terms.h` has the checkers' own figures, and a test compares the prices. |
| Any pause of the gateway during a request excused a timeout. | Only a pause in the last 2 s before the deadline. |
| `weight` assumed a margin of 3%. | The policy declares its margin, and the checker caps it. |

New: the order and proportion of shedding, reads for a client that has gone, the allowance for work in flight, and `isolation`.
On the policy of 0.3.0 (simulator), the check of proportion fails the small form of `brownout.toml` (99% against 87%), and the
check of abandoned reads fails 2 of 200 random seeds. The check of order has so far failed only on hand-built records.

## Choices where the promise has no number

- **"A few" excused requests** are measured as price × time outstanding. A count would keep a closed-loop tenant in the check while
  a handful of stuck requests stop it for seconds.
- **Proportion** borrows the tolerance of `weight`, applied to the larger of the kept and the shed part. Relative to the kept part
  alone, a tier that gets a trickle of 1% would be judged on noise.
- **Order** tolerates 3% of capacity, the accuracy of its measurement. With zero, one probe in an idle gap would be a violation.
- **A lowered limit** keeps its 1 s to take effect. Work admitted under the old limit must be able to finish.

## Work at the disks

Each disk lists its tenants' queued I/O when it is sampled, which costs nothing per request. Counting admitted work at the gateways
would need a counter on every request, and misses the I/O that stays queued after a gateway has cancelled its request, which is
what the check of abandoned reads looks for. The price is that this check samples every 100 ms, knows only of killed clients, and
skips writes, since a commit may leave one shard behind.

## Not built

The status cannot yet say that CPU time or the network is short, so the control run that would justify it does not exist, and any
`degraded` with reservations that fit the disks is a violation.
