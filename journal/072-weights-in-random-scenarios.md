# 72. Weights in random scenarios

Figures are from the simulator. Of `qos_campaign` seeds 1 to 200, 10 broke `weight` and 3 broke `repair_floor`.

## The common cause: waiting for a token blocked the queue

A trace of the ledger's replies showed tenants with a hundred queued requests and the largest possible credit, at gateways
whose windows had room. So they were not competing at all. A request that costs more than 100 ms of its reservation
waited for a token that was under 100 ms away, and blocked its tenant's queue. With a token every 150-250 ms that is half of the
time. Slow disks make ordinary tenants that small. Repair's share, the first suspect, played no part: most of these seeds have no repair.

| The wait applies | Broken, of the 8 seeds of journal 70 |
|---|---|
| Always | 8 |
| If no other request is queued | 1 |
| If the tenant needs permits | 0 |
| **If its spare share is under its reservation** | 0 |

## Three smaller causes

| Symptom | Cause | Change |
|---|---|---|
| The greedy tenant of `pause-storm.toml` missed its reservation in 4 of 6 seeds, against 5 of 18 before | Its pool overflowed while the gateways were paused, and they issued themselves 54 units on resuming | No credit just after a stall: 2 of 16. Keeping the wait for tenants with a low limit gave 8 of 20. Both figures predate the change of journal 66. |
| In `double-dip.toml` at 40 nodes, a tenant below its limit had no spare service for 18 s | The bucket of journal 66 took 10 s of fallback tokens, reported at once, for a burst | The first report after a silence does not count. |
| Seed 142's scenario broke `weight` with 8 of 16 seeds | Lightly loaded gateways run ahead in virtual time, and the ledger's bound on credit then advanced the finish tag | 2 s of credit instead of 1 s: 4 of 16. |

With 2 s of both credit and debt it was also 4 of 16, and with 3 s it was 2. But 3 s of credit is the whole tolerance of a tenant
that starts to saturate.

## What remains

Seed 142's scenario breaks with 12 of 40 seeds. In the worst, one gateway's window fell to 0.5 units, it admitted nothing
for over 12 s, and its virtual time stood still. It learns its lag only from its own spare requests. Two changes were dropped:

| Change | Broken, of 40 |
|---|---|
| A closed window admits one request per horizon while queues are under their target | 12; the worst error halved |
| That, and a lagging gateway's report does not move the finish tag back | 19; the worst error fell to a quarter |

| Broken | Seeds 1-200 before | Seeds 1-200 | Seeds 201-400 |
|---|---|---|---|
| `weight` | 10 | 0 of 85 exercised | 0 of 75 |
| `repair_floor` | 3 | 2 | 1 |
| `reservation` | 0 | 0 | 2, which also broke before |
| `overload` | 0 | 0 | 1 |

The CI form of `sold-out.toml` still breaks `weight` with 15 of 16 seeds, and `reservation` with 2, by up to 1.3%. The report
of a 36-disk form of `node-loss.toml` is the same with and without these changes.
