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

`TrafficClass.LimitsEveryStripeOfAnObject` has these runs. Small reads beside such a batch were isolated before too, because they had their own class.
