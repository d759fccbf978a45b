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
| The same, the mean latency up to 5 s | yes | 793 | 0 | 13.5 |
| A wait of at most 1 s, and a retry delay as long as the saturation, up to 5 s (kept) | yes | 749 | 0 | 13.3 |
| The same | no | 852 | 0 | 13.1 |

The bound alone was no gain against retrying clients, because the refusals filled the link instead.
The last version gives up 6% against retrying clients, and answers in 1.3 s instead of 5 s. That matters on real machines: with the version before it, three slow machines of the test cluster had round trips of up to 2 s, and 29,000 replies came too late.
A client leaves only 250 ms of its timeout for the reply, so a gateway on a slow network now also ends a request earlier by twice its slowest recent lookup, and calls a read that times out there busy.

One wrong step: a read whose lookup took longer than a latency allowance counted as stalled, and queued a second time, behind the new requests. For a tenant without a reservation, the bound then cut the goodput from 212 to 78 requests/s.

## What remains
A refusal costs a packet each way. Under an open loop with ten attempts per request, a lasting overload reaches ten attempts per excess request whatever the delay, and those alone can fill the link. The longer delay postpones that from about 10 s to a minute, and prevents it for clients with a fixed concurrency.
Requests wait in order of arrival, and the tiers have no order in that queue.

## Tests
`LinkWindowTest.*` and `LinkCapacityTest.GatewayAboveItsPacketRateKeepsItsGoodput`.
