# 24. Claims: durable, shaped by age, and in one round trip

Three faults of the claims of [20](020-limit-across-gateways.md). All figures are from the simulator.

## A dead gateway held too much

A claim was a window sum and a depth, and decayed at a tenth of its sum per second. A gateway that died after 2.6 s of load
had a depth near its sum, so it held all of it for 12 s. A claim now bounds the history at 20 ages. The bucket became
simpler: no debt and no replay, and an acquisition is one comparison until its cached margin runs out.

| Option | Why not |
|---|---|
| A separate refill rate | Exact for a ramp, but a concave bound cannot describe load that has moved away. |
| Members keep the usage by time slot | It decays without messages, but every busy pair must write several times a second, and sums depend on time, so they cannot be compared. |

Members held a claim for the lease plus the longest read (1.95 s). The reader now adds the duration of its own read, and the
lease is 1.25 s, so it is 1.3 s.

Wrong guess: capping the catch-up of a tight tenant, lest its burst echo 10 s later. If the gateway dies in the first window,
the quota runs out seconds after the excuse has ended, and only catch-up repairs that: 472 units of 502 with the cap.

## An increase read every gateway's claims

That is two rounds and 5 × *G* claims per tenant. Sums from single members are unsafe, but equal sums are not: if five members
saw the same set before the write, the writers are totally ordered. Spin rejects two shortcuts. A digest of values instead
of sequences fails when a claim is withdrawn and written again, and the second round must count only members that hold
the write. Gateways prefer the same five members, or the digests would never agree.

Small tenants also asked their pool for every request. Larger prepaid caches would take 33 s to fill from the 12% that such
a tenant leaves unused, so they use credit instead, on the evidence that the pool overflows.

## A restart of five members stopped limited tenants for 12 s

| Option | Why not |
|---|---|
| Assume a full claim that decays from the restart | It needs a bound on the sum of depths, which for small tenants is the whole quota. |
| Store a ceiling per tenant, rarely | It is near the whole quota for the tenants that matter. |
| Store the list of gateways | No help if they restart too. |
| **Store every change before replying** | Chosen. It adds a sync to an increase. |

Stored claims are used only if five voting members are not to be had, because they may be old. Seven stored copies survive two
rollbacks. After a power loss of every process, with two disks emptied, a tenant at half its limit is at most 300 ms late, and
one at its limit has its rate back within 2.5 s (`share_test`).

The first requests waited up to 0.6 s because each gateway took headroom as if it were alone. Sessions now start with the
gateway and learn the number of gateways, and the first token request asks for no cache: at most 10 ms on 8 gateways.

That is for three tenants. With 3,000 that start together, 1% of the first second's requests still wait over 100 ms. Ignoring
the gateway count of the first write changed nothing (157 ms), and the cause is not traced.

With 128 gateways whose batches ran in step, most of the profile was the second round. Write intervals are now random.
