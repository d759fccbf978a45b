# Transfers collapsed above the limit

**Found by** the independent check of the scheduler's promises on a client's record (record-2, record-3, record-4 and record-5).

**Symptom.** At twice its limit, a tenant completed no parts, PUTs of 3 MiB or ranges of 6 MiB, with a deadline of 5 s. Parts also fell to zero with the AWS clients' 60 s.
The simulator showed the same for whole GETs and for the native protocol. The checker of `reservation` missed much of it, because it counts the stripes of requests that then fail.

**Cause.** A transfer's first operation was queued as a continuation, so a second stripe or a part's pointer waited behind all newer first stripes. Requests that
are no transfers at their arrival, such as a whole GET, overtook with a fifth of the service. With more than five stripes each, that too starts more than can finish.

**Fix.** `OperationQueue` keeps continuations, starts of transfers and other requests apart. [scheduling.md](../docs/developers/scheduling.md#the-order-of-a-tenants-queue) has its rules.

| Option | Result |
|---|---|
| Continuations always precede starts | Not built. [793](793-throttled-transfers-failed.md) rejected it: at a low limit the CLI's tenth part waits for nine whole parts, and long downloads would starve all uploads. |
| Refuse a start if the queued price exceeds what the rate serves by its deadline | Not built. A gateway does not know its rate under a weight or beside other gateways. |
| A continuation precedes the starts with a later deadline | Chosen. It needs no rate, and without deadlines or cancellations the stripes keep their order. |

My first version missed whole GETs of a multipart object, whose manifest looks like a small read: they still fell to zero after 20 s. The manifest now counts as a first stripe.

| Worst 10 s in whole requests (simulator, reservation 400, limit 560, load 1,300) | Rules off | Rules on |
|---|---|---|
| Native GETs of 16 MiB, 5 s | 0 | 545 |
| Native PUTs of 12 MiB, 8 s | 200 | 542 |
| S3 GETs of 16 MiB, 5 s | 26 | 545 |
| S3 PUTs of 12 MiB, 4 s | 181 | 542 |
| S3 GETs of 16 MiB, 4 s, not announced | 17 | 476 |

The second column is from runs of 30 s, and the third from runs of 45 s. On real processes with modeled disks, the four cases had 1,219-1,246 of 1,000 reserved units in their worst windows, and no failure but `SlowDown`.

**Cost.** A new transfer waits for a running one that has an earlier deadline, however long that is. No format or message changes.

**Left open.** With `--transfers --unannounced-timeouts`, the added tenant still falls short in four of the `stress` seeds 1-6, by 0.3, 2, 15 and 30 requests. Seeds 1-6 with the rules off had the margins -0.22, -0.57, -0.17, none, -0.75 and -0.77; now they have none, -0.15, -0.004, none, -0.12 and -0.68. The largest miss (seed 5) comes while repair
takes up to 76% of the disks after a failure. The next (seed 2) has no fault: GETs of 6 MiB with a timeout of 3 s, over eight gateways with disks of 25 ms, are 15% short in whole requests.
My guess is that each gateway begins a transfer of its own, and that they divide the rate. I did not confirm it.

**The sold-out scenario.** `SoldOutKeepsEveryPromiseOnDisksOfEightMilliseconds` has a tenant with transfers of 64 MiB, so the new order changes its whole run. Its known shortfall of `reservation` went from -0.000 to -0.051:
a tenant without transfers lacks 1.1 units in the window after the node's loss. Switching off one or two of the three rules gave -0.007 to -0.051, with varying tenants. With seeds 1-24 the median margin was
-0.027 before and -0.034 after; 13 seeds were worse, 9 better and 2 equal. Seed 1 had been the best of the 24. So I found no effect beyond a new draw of that known issue.

**Tests.** `ClientTimeoutTest.*` and `S3ClientTest.*AboveTheLimit*` fail with the new rules switched off, which reproduces the earlier run of the sold-out scenario. `qos_campaign --transfers` adds a tenant with transfers, and checks it in whole requests.
