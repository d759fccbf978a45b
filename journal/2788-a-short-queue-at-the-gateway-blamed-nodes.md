# A short queue on a gateway's link still blamed healthy nodes (gateway-link-blames-nodes)

**Found by** the second independent check of [2740](2740-one-slow-link-stopped-the-writes-of-three-racks.md). With the gateway's own link saturated, a healthy node was still named as late in two of three runs.

**Cause, by reading.** A report needed the other nodes to answer within 125 ms. A full queue of 1,000 packets at 100 Mbit/s takes only 120 ms.

**Fix.** The bound is 20 ms. A link of over 600 Mbit/s has a shorter queue than that, so it can still blame a node whose connection has stalled for 2 s. The status then names the unprotected racks, as after a true report.

**Cost.** A gateway that is over 20 ms from most nodes reports none, and its writes wait for a slow link.

**Test.** `SlowRackTest.AGatewayToWhichAllNodesAnswerLateReportsNone` now has a round trip of 50 ms instead of 200 ms, and fails without the fix.
The check's script held in 12 runs with the fix, but also in nine further runs without it, so they prove nothing. The scripts for the slow node and for the loss of a rack hold.
