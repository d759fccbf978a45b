# Dirty flags: 503 instead of a wrong 507

The results are from the simulator, unless they name real nodes.

## The problem
Unreferenced parts count against the quota while a group that the collector needs is unavailable. A tenant below its quota then got 507, which tells it to delete data.
[1713](1713-counting-the-manifest.md) and [1780](1780-the-ledger-without-a-leader.md) tried to make the count exact, and failed: the size has to move between two registers.
Even with all of an upload's keys in one group, existing objects would keep the old layout.

So this entry leaves the count as an upper bound, and makes the answer right. Doubt can be overstated safely, unlike a subtraction, so it needs no owner and no agreement between registers.

## Options

| Option | Result |
|---|---|
| The two narrowings of 1713 | On paper. Each passes the expected failure, and leaves the same wrong answer for another group. |
| 503 for every refusal while groups are frozen | On paper. It is one line, and the only design that also covers the last second of a failed group (below). But a full tenant that has deleted nothing would lose its 507 in every outage, which the tests of quotas require. It also misses groups with 5 or 6 members, which are counted but take no write, and the time after an outage. |
| The same, only for tenants with parts | On paper. It needs a new counter, so every node would scan its records at the upgrade, and it misses the same cases. |
| A lower bound from the manifests' sizes | On paper. It needs that scan too, and cannot tell open uploads from garbage without a listing. |
| The gateway lists the tenant's entries at a refusal | On paper. Each thread would ask every node, again and again for a full tenant. |
| **A flag in the group of the write, counted in the ledger** | Chosen. [The manual](../docs/developers/s3-format.md#dirty-flags) has the rules. |

The flag's group matters. With the CRC of the written key, the flag adds no dependency to the write, and a frozen group that has the write has the flag. `spec/dirty_flag.pml` fails
with the flag in another group, with a removal before a complete ledger, and with a deletion of parts that has no flag.
Flags are counted under ids above those of tenants, so no message and no stored counter changes its format.

There are two kinds because one would answer 503 on a healthy cluster, for five seconds after each delete of a multipart object.

## Results
`fault_campaign --part garbage` is new. It stops 3 to 8 of 18 nodes around aborts, deletes and overwrites, and then sends 8 writes below the quota.

The comparison ran seeds 1-200 of an earlier version, which stopped 4 to 8 nodes. The gateways ignored the flags that a row lacks.

| Flags | Failed seeds | 507 | 503 for the quota | 503 for the write's own group | 200 |
|---|---|---|---|---|---|
| None | 42 | 332 | 0 | 207 | 1,061 |
| Only stalled | 1 | 8 | 324 | 207 | 1,061 |
| Only pending | 0 | 0 | 332 | 207 | 1,061 |
| Both | 0 | 0 | 332 | 207 | 1,061 |

That version never needed a stalled flag, so the final one also writes 10 s after the nodes' return, when no group is frozen but the collectors still wait for their next attempts.
Of its seeds 1-200, 35 fail without flags, 1 with only the stalled kind, and 1 with only the pending kind. With both, seeds 1-500 pass, and so do seeds 1-1,000 of `--part parts`.

In one run on 14 real nodes, a tenant filled its quota with 12 multipart objects, and five nodes were killed. It got 507 until it had deleted 11 of them. It could then store 10 objects of that size again, and got the new 503 for the eleventh.
40 s after the nodes' return it stored exactly one more, and then got 507.

The writes that succeed are the same in all rows, so the flags only change the refusal. They also hand the collection over: if the entry's group was down and the gateway stopped,
only a sweep used to find the parts, up to 75 minutes later.

## A bug on the way
The collector never removed an upload from its set of scheduled first steps. While the tenant had any step queued, such as a deletion in 30 minutes, a second first step of that upload was dropped,
and the parts counted until the nodes offered the entry. `PartsOfAReplacedObjectStopCountingAtOnceAfterAnEarlierStep` covers it.

## Cost
A tenant with a quota pays two more commits for each request that leaves parts unreferenced, one of them before its reply, and two for each deletion of parts. All are free of charge. Other tenants write flags only in outages.

## What remains
- The tenant is still refused, now with 503. `KnownIssueCollection.*` shows the count.
- A group that fails within about a second after any delete or overwrite is frozen without it. That is the ledger's lag, and gives a wrong 507 for plain objects too (`KnownIssueLastDelete.*`).
  If the gateway stops as well, no survivor can tell that run from one without the delete, so the refusal is unavoidable. Only its status is a choice, which the second option would change.
- If the gateway stops, and no group is frozen, 507 lasts until its flag is offered, for up to 90 s.
- Garbage that no request has announced has no flag until a collector fails on it: that of a repeated attempt of a completion, of an expired upload, or of a part that was never acknowledged.
  If its gateway stops first, a sweep finds it, as before. A quota that is set during an outage has the same gap.
