# Brokers for limits (claims-1)

## Problem
On 600 nodes with 120 gateways, a load of 63,000 requests/s collapsed with limits and was carried without them. Each gateway held its own claim on each tenant.
A small tenant's part was less than one request, so most replies waited for a durable write to five members, and each request changed a claim about 11 times as it left the window.
Under delay the members disagreed, and a second round listed every gateway. At half that rate, a stripe read waited 91 ms for its claim at the median, and 879 ms in the slowest 1%.

No exact limit can avoid a message for a small tenant: its shortest interval holds less than one stripe per gateway. So the aim was one message, shared with other requests, that nothing waits for.

## Options
| Option | Verdict |
|---|---|
| Sparse lists in the second round | Kept, but it gained nothing by itself. |
| Tokens on the sequencer's grants | The budget of reports would delay them, and one loss would stop both mechanisms. Not built. |
| A prototype: one call per request to a broker on any node, tokens that expire after 50-200 ms, and the gateway's own claim as a fallback | It cost 0.74 calls, and 72% of the replies waited. A reply that left after its token's expiry was not counted in time, and overload fell back to the expensive protocol. By calculation, 600 brokers would send 25,000 renewals per second. |
| **Sessions with a few brokers, whose tokens count until they are settled** | Chosen. [The manual](../docs/developers/scheduling.md#brokers) has the rules, and `spec/tokens.pml` the model. |
| Claims that age from their last write, so that a lost broker blocks less | The profile's step of 0.5 s takes most of the gain, and every renewal would need a read. Not built. |
| Brokers for any gateway count | Tried with a switch. A gateway that is cut off stops at once instead of after its lease, and a restart of all nodes leaves a window of 8,470 instead of 9,800 units. With nine gateways or fewer, own claims are no more numerous than the brokers' would be, so they stay. An upgrade from 0.7.0 needs that code anyway. |

The choice depends on the highest gateway count that a gateway has seen, so an overload that lets leases expire cannot bring the old protocol back.

## Gains
Simulator, 12 nodes, 128 gateways, 333 tenants, 1,670 requests/s, disks of 24 ms:

| | Calls per request | Stripe read p50 | p99 |
|---|---|---|---|
| Own claims | 28.3 | 67.3 ms | 108 ms |
| Brokers (32a80426) | 20.7 | 64.6 ms | 105 ms |
| No limits | 19.8 | 64.4 ms | 99 ms |

- **Real processes.** The case claims-1 and its control hold, on a busy machine. With 128 gateways, limits add 1.8 calls and 7% of the bytes, against 11.4 calls and 157% in 0.7.0.
- **600 nodes on 60 machines,** one run, with the other changes up to adef74e4: 63,000 requests/s with limits had full goodput at 12.6 calls per request, and `limit` held.
- **`share_benchmark 67 1200 333 222000`** (simulator): 1.93 messages per request, of which 0.66 were there without claims in 0.7.0, and 0.15% of the replies wait. Own claims took 8.9 messages in the first second, and 54% waited. The bytes are 122 MB/s, against the prototype's 65.
- **Renewals.** A gateway renewed nine leases at nine members, about 370 calls per second by calculation. It now renews one, at about 40, or 20 with more than 64 gateways.
- **7c11cf02 has landed** (b9e248aa). A renewal takes a member 0.04 instead of 0.33 µs with 120 gateways, and 0.18 instead of 3.9 µs with 1,200.
- A gateway with brokers has no account to allocate or scan. An account was about 1 kB per tenant and thread.
- With 130 nodes, 70 gateways and some links of 600-800 ms (simulator), limits add 1.0 calls.

## Hiding the wait
Simulator, a ninth of the run at 31,500 requests/s, round trips of 15 ms. Each row includes the earlier ones.

| Change | Requests that wait for tokens | p99 of the wait |
|---|---|---|
| Tokens are requested at admission, and the broker has a standing claim | 17% | 36 ms |
| Only a blocked request counts as exhaustion, not headroom that did not fit | 6% | 29 ms |
| Early requests also at the limit; a second exchange after half a round trip instead of two | 5% | 22 ms |
| Also after a read's second release, at its true price | 2% | 15 ms |
| A prefetch is granted whole or not at all. Dropped. | 2% | 14 ms |

## Campaigns
The seeds up to 400 that have 16 gateways, without the large ones, on one build with a switch for the brokers. `limit` held in all 57 seeds that exercised it.

| Seeds that broke a promise | Own claims | Brokers | Only with brokers | Only without |
|---|---|---|---|---|
| `realistic`, of 43 | 7 | 8 | 21 | |
| `stress`, of 51 | 13 | 15 | 235, 396, 397 | 271 |

So the count is worse by three. All five differences are misses of `reservation` by 0.1 to 2.5 requests. In seeds 235 and 396, the tenant that is short has no limit. The other two were not traced.
An earlier build, on the seeds up to 160, broke 7 with brokers and 8 without.

On real processes with 16 gateways, two of 12 nodes were paused six times. `limit` held through S3 and the native protocol. In the native run, one tenant was 0.2% short of its reservation.

## Wrong guesses
- **One broker for every tenant.** A lost claim blocks for 1.8 s, which a limit near the reservation cannot make up. Such tenants use all nine members. A fixed member per gateway failed when the load moved from one gateway to the next, so the gateways take turns.
  Turns by the clock starved the tenant once a round trip was longer than a turn (`BrokerTest.ATenantOnAllBrokers*`). With a burst of 100 ms, turns cost 0.6% of the reservation, so those tenants have none.
- **Failover after a silence.** A gateway whose own link stalled went through all nine brokers, and each took a claim. A successor must now have answered meanwhile (`BrokerTest.AGatewayWhoseOwnLink*`).
- **Tokens for running requests are harmless.** One long request kept them while other gateways starved (`BrokerTest.LongRequests*`).
- **The members' tenant tables are enough.** A broker that was cut off served the old limit until its lease ended (`BrokerClientTest.ABrokerTakesALowerLimit*`).

## What stands in the way
- A tenant whose limit equals its reservation is 10% short if all nine members restart within one window (`KnownIssueBroker.AReservation*`). Own claims kept that promise. Any two may fail (`BrokerReservationTest`).
- A tenant with a limit below 30 units/s has almost half of the remaining waits, of 15-30 ms at the median. Its standing claim is less than a stripe write, because the other half is left to a successor.
- As before, a process that stops between its check of the lease and the send, for longer than a window, sends replies that no claim counts. The model assumes that a debt is reported within a window.
- No test shows the early request after a second release, other than the table above. An upgrade from 0.7.0 with more than nine gateway threads was not run.
