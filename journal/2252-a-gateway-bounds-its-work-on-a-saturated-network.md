# A gateway bounds its work on a saturated network

## Problem
The test cluster of [2250](2250-where-the-time-goes-on-600-nodes.md) is bounded by packets. Once it was full, a bare TCP echo took 2 s, and the goodput of run B fell to zero.
Nothing in a gateway reacted to that. The congestion window measures the disks, and grows when they idle. `StartWindow` measures CPU time on purpose. A tenant under its reservation needs no grant at all.
So thousands of requests were in flight per gateway, each round trip took seconds, lookups were repeated, and replies missed their deadlines.

## Change
`LinkWindow` compares the fastest lookup of each period with the fastest ever. A difference above the latency allowance is a standing queue, and bounds the cost in flight. Released requests then wait in the queue that already paced the end of a stall, reserved ones first.
If halving the work does not shorten the delay, it is distance or another program's traffic, and the bound is dropped. A move to a distant site therefore costs one halving, for a few round trips.

## Measurements
Simulator: 16 nodes with disks of 16 ms, 1,500 requests/s for 20 s, and three gateways whose links carry 4,500 packets/s each way. That suffices for about 840 requests/s.

| Version | Clients retry ten times | Goodput | Timeouts | Calls per request |
|---|---|---|---|---|
| Before | no | 634 | 659 | 19.3 |
| With the bound | no | 826 | 0 | 13.6 |
| Before | yes | 522 | 1,167 | 20.9 |
| With the bound, and a retry delay of 10 ms | yes | 478 | 293 | 16.2 |
| The same, up to 1 s | yes | 555 | 654 | 16.5 |
| The same, the mean latency up to 5 s (kept) | yes | 793 | 0 | 13.5 |

The bound alone was no gain against retrying clients, because the refusals filled the link instead.

## What remains
A refusal costs a packet each way. Under an open loop with ten attempts per request, a lasting overload reaches ten attempts per excess request whatever the delay, and those alone can fill the link. The longer delay postpones that from about 10 s to a minute, and prevents it for clients with a fixed concurrency.
Requests wait in order of arrival, for up to half of their timeouts, and the tiers have no order in that queue.

## Tests
`LinkWindowTest.*` and `LinkCapacityTest.GatewayAboveItsPacketRateKeepsItsGoodput`.
