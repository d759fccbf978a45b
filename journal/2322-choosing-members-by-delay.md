# Choosing members by their delay

## Problem

On 600 nodes, 5-10% of the machines answered 5-20 times later than the median, and a lookup took 67 ms at a median round trip of 26 ms. The simulator shows the same with 130 nodes, 32 ms disks and 10 gateways:
all links take 6 ms and lose 20% of their frames, 12 take 46 or 106 ms and lose 30%, and a few nodes pause for 50 or 200 ms. Without the slow nodes and the pauses, the stripe-read p99 during repair is 371 ms.
All figures below are from that scenario, with one run each.

- A node counted as late only once the retry budget was empty, and only from four I/O times on ([2142](2142-one-late-node-stalled-small-reads.md)).
- A member that had not answered the lookup was meant to be the last resort, with a wait of 40 ms. On slow disks most members report more, so reads preferred it.
- One slow member made a lookup ask four more.
- A shard I/O of 60 ms was pinged after 64 ms of silence, and so was nearly every one that had to queue.
- A write checks its holders up to five times, unless the last check *began* within 250 ms. With one holder behind a longer round trip, it made all five.

## Steps

| p99 during repair, ms | Stripe reads | Small reads | Writes | Calls |
|---|---|---|---|---|
| Before | 826 | 435 | 5,282 | 12.2 |
| A moving average of each node's delay; one replacement per slow member; later pings | 867 | 339 | 4,257 | 11.5 |
| The same, and twice the wait for a member that has not answered | 619 | 333 | 3,989 | 11.5 |
| Probes instead of that, and no check directly after a check | 529 | 324 | 2,312 | 11.5 |
| **With the corrections below, and other changes of that hour** | 549 | 331 | 2,024 | 11.3 |

The first version gained nothing for stripes. A lookup ends before a slow member answers, so its samples are only lower bounds, and reads still took such members for fairly quick ones. One probe per second measures the real delay.

Later pings alone took them from 0.37 to 0.16 per request. One replacement, measured without slow nodes, took lookups from 6.67 to 6.15.
Without slow nodes the p99 is unchanged within its spread: 290 and 298 ms on clean links, 371 and 376 ms on lossy ones, and 5.18 and 5.23 ms with 18 nodes and 0.5 ms disks.

| Tried, and not kept | Stripe-read p99 against its control |
|---|---|
| Wait for the last members for 0.3 I/O times instead of 1 | 887 against 867 |
| Hedge a read at twice its expected time instead of three times | 549 against 543, with 1.3% of redundant disk time instead of 0.5% |
| Avoid nodes at half the delay | 944 against 867 |

## Corrections

**Remote sites.** I expected saturated disks to report waits so long that distant nodes would be used anyway. They did not: with half of the nodes at 80 ms, the disks were 65% busy.
A delay now counts only if it is twice that of the slowest sixth of the nodes, or of the third-slowest. That also closes the issue that [2146](2146-distant-nodes-counted-as-late.md) left open: with a third of the nodes distant, the disks are over 90% busy.

**The congestion campaign** failed for 2 of seeds 1-60, and for none of seeds 1-120 before. Both were ranges, which insisted on their data shard at a congested node. With that fixed, 6 of 120 failed:
a read took a late member as its sixth holder and had nothing to replace it with, although substitutes had further shards. It now leaves that member out, and so locates them. Seeds 1-200 then passed.
Seeds 1-25 of `faults`, `availability`, `outages`, `races`, `interruptions`, `partitions`, `volumes`, `garbage`, `protection` and `zones` passed before these two fixes. Seeds 1-25 of ten parts, `congestion` among them, pass on the final code.

**A changed test.** `RepairTest.OnlyActiveDiskOfALateNode*` needs a late node under load, and the gateway now avoids such a node. Its figure for seeds 1-14 rose from 1.45-1.91 to 1.73-2.04, with a bound of 2. It now makes three nodes late, which gives 1.34-1.88.

## What remains

Writes cannot avoid a member, so two slow ones among nine set their tail, and the scenario still breaks `reservation`, by 8% as before. The disks of avoided nodes serve few reads, which costs up to a sixth of the capacity, or two nodes of a small cluster.
With delays that vary as much at every node, a lookup still waits for the slowest of five.

Tests: `SlowMemberTest.*`, `SlowLink.DisksStayBusyIfAThirdOfTheNodesAreDistant`. The skipped check has no test of its own.
