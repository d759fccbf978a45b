# Classes and large objects

## Problem
The tenants' guide needed an example of a throttled class. A key of a class with the limit 50 uploaded 100 MB with the aws CLI, and took 11 s instead of about 45.
The tenant's own report showed 188 units/s in the class `default`, and 19 in the key's class.

A tail stripe's request copies some fields of its object's request, because the conditions apply to the head alone. That list predated classes. So every stripe after the first, read or written,
ran in the default class, and its wait was missing from `x-tierq-wait-ms`. A class's limit did not bound objects of over 1.5 MiB, and its reservation did not cover them. The limit for anonymous reads would not have held either.
The tenant's own limit did hold.

No test saw it: the class tests used objects of at most 1 MiB, which have one stripe.

## Decision
The request of a tail stripe now has the class and the wait too. Copying the whole request and clearing the conditions would also cover future fields. It was rejected because a forgotten field would then
apply a condition or an exemption to a tail stripe, which is worse than a wrong class.

| Simulator, modeled disks, 8 MiB objects; the class's limit is 200 and the tenant's 1,000 | Before | After |
|---|---|---|
| Writes | 999 units/s | Within 10% of 200, and the `limit` check passes |
| Reads | 1,001 units/s | The same |

`TrafficClass.LimitsEveryStripeOfAnObject` has these runs. On real processes, the upload now takes 45 s.
Small reads beside such a batch were isolated before too, because they had their own class.

## What else the classes of a tenant share
With that fixed, a flood of one class was run beside another class's requests, on nine real nodes on one busy machine. The tenant's limit was 600, and the class `anonymous` had 100.

| The flood | p99 of the tenant's 4 KiB GETs | Median of its 4 MiB GETs |
|---|---|---|
| None | 7.9 ms | 13 ms |
| 64 signed GETs of 32 MiB, in a class without a limit | 17.6 ms | 28 ms |
| 300 anonymous GETs of 4 KiB | 12.1 ms | 11 ms |
| 300 anonymous GETs of 32 MiB | 8.3 ms | 503 after 10 s |
| The same, after the change below | 9.4 ms | 11 ms |

A download holds its buffer while it waits for its class's limit, and buffers were budgeted by tenant. So anyone could stop a tenant's large requests through its public bucket.
Reading the other budgets found the same in listings: a tenant's 64 pending listings included those that waited for a class's limit. In the simulator, 200 anonymous clients made all ten of the tenant's own requests miss 500 ms, in both cases.

| Option | Result |
|---|---|
| Bound the pending listings by class | Chosen. That budget has no guarantees, and the tenant's slots still bound the work. All ten listings succeed. |
| Give anonymous reads a memory account of their own | Chosen. They count as one more tenant without a reservation. All ten reads succeed. |
| The same for every class | Rejected for now. The memory guarantee is kept by tenant, so a reserved class would lose it, and a tenant would get five shares. The guarantee must first be divided among the classes. |
| One account for the anonymous reads of all tenants | Rejected. One tenant's public bucket could stop another's. |

So the signed classes of a tenant still share its memory, which is a known issue.

Twenty seeds of `qos_campaign --classes` whose scenarios have 4 MiB objects give the same verdicts before and after the first fix, with five broken in both.
One figure was not traced: with a class at its limit of 50 as the only load, the record of service showed 94% of the reservation served. A stripe write is 4% of such a window.
