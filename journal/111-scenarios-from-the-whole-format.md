# Random scenarios from the whole format

## Problem

`qos_campaign` broke a promise in about 1% of its seeds, but its generator grew up with the fixes. A throwaway generator drew
every key of the scenario format independently instead: on/off and late tenants, timeouts of 1-3 s, all retry modes, objects
of several stripes, 20-100% reads, key skews up to 1.2, tenants on one gateway, 150 tenants with a few units per second each,
and up to three of 16 kinds of events, among them a pause of all nodes. Reservations were 30-62% of capacity.

## Result

Simulator, size scale 256, over three builds of one day. 16 of 235 scenarios broke a promise, and none broke `saved`, `answered`
or `limit`. That is the better estimate for a scenario that nobody has tuned for.

| Broken | Count | Circumstances |
|---|---|---|
| `reservation` | 8 | Five of the six that I read have small tenants whose requests cost seconds of their rate, with a limit or with 150 of them starting at once. Three of those also ran on 0.2.0, and broke there too. |
| `weight`, disks 87-93% busy | 3 | 11 or 12 nodes of one or two disks, writes, and a node being refilled. |
| `weight`, shares 11% off | 2 | The first 30 s of a run. One had grown to 20% on a later build. |
| `overload` | 2 | A pause of all nodes. |
| `repair_floor` | 1 | A disk fails while two returned nodes' slots are still moving. Not traced. |

## Two bugs, both after a pause of all nodes

**A window that cannot reopen.** The burst after the resume made five of eight gateways shed bronze, the only tier with load.
A window reopens on receipts, and a gateway with nothing in flight gets none, so each admitted one operation per 2,000 I/O
times until a tenant of another tier happened to start. Goodput was 15%. My first guess was that requests waiting for an expired
lease held the window, but they all finished within 200 ms. A tier's window now admits an operation after 64 I/O times without
a receipt. Shortening the gap for everyone would have leaked shed traffic while receipts do arrive.

**A write that waits for nothing.** During the pause, a stripe tried substitutes until it reached its bound of 27 writes. The
connections were then replaced, which failed them all. It spent the remaining 8 s in its backoff with no write allowed, the
later writes of its hot key waited behind it, and those filled the gateway's budget. Goodput was 3%. I blamed the new
shedding, which had landed between a good and a bad run, until a dump showed the same cost in flight for 3 s with idle disks.
Writes that failed before a backoff no longer count against the bound.

With both fixes, 43 fresh scenarios with a pause kept `overload`. The other break remains: one gateway of eight carries
nearly all the load, and has only an eighth of the budget for I/O in flight during the 4 s after a stall. Dividing that budget
by recent throughput is the obvious next step.
