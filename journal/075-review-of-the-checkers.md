# 75. A review of the checkers against the promises

The checkers in `src/check` were read line by line against the text of the promises, by someone who had not written them.
The rule for a doubtful case: take the stricter reading, unless no system at all could satisfy it.

## Rulings

| Question | Ruling | Reason |
|---|---|---|
| The ideal server's backlog is capped at the work left unserved ([50](050-checking-reservations.md)) | Stays | Without the cap, a burst that spare capacity served at once is owed again in windows that have no demand. Only a cluster that delays requests on idle disks could pass, and `weight` forbids that. The capped server still owes at least what a server that starts empty in the window would. |
| A tenant with refused requests was owed its reservation while its own client, all its gateways or all its groups had an outage | Changed: the ideal server stops until 2 s after | The requests in the ideal server's backlog are requests too, and their client was paused. With a pause of 12 s, the old rule demanded 10 s of service in a window in which the client could not receive one reply. An outage of some of the tenant's gateways or groups stops nothing. |
| In a window in which the ideal server stops, it was owed to the last fraction of a request | Changed: one request and the allowance less | Such a tenant is not backlogged through the window, so the second clause applies, which counts whole requests and allows each 100 ms. A window that begins 100 ms before a long pause would otherwise demand a completion from every tenant in those 100 ms. |
| A lowered limit applied from the instant at which the change was acknowledged | Changed: it applies 1 s later, and a raised limit at once | The promise names no instant, and the product's bound for a policy change is 1 s. The excess is (old rate - new rate) × delay, which no burst allowance of the new limit bounds: from no limit to a small one, any delay breaks it. |
| A raised reservation is owed from that same instant | Stays | The margin and the catch-up of the token pool can make up for the delay. |
| A shed tier was owed its whole rate from the instant of a recovery | Changed: 2 s later, or as soon as the status stops naming it | The window that ends 100 ms after the recovery was owed less than one request from each tenant, which only a trickle to a shed tier can deliver, and that breaks the order. The promise allows 10 s for the recovery; 2 s is the shortest recovery time that it names anywhere. Windows that start at the recovery are still owed everything. |
| One disk is judged on as little as 1 s of waiting repair I/O | Stays, but a short wait may be behind by up to 1.5 I/Os | The promise speaks of a disk that has I/O waiting, and of its running time. For a whole window nothing is allowed. For 1 s of it, one slice of 72 ms is 7% of the time, so the exact rule needs a floor of 22%, which does not fit beside reservations of 80%. The allowance shrinks to zero as the wait fills the window. |
| Goodput after a pause was compared with the whole earlier goodput, also if repair had begun meanwhile | Changed: the time of repair and rebalancing counts as lost capacity | On saturated disks the floor alone leaves 85%, so `overload` and `repair_floor` contradicted each other. Two of the three `overload` failures in 200 random scenarios were of this kind. |
| Weights were judged from the instant of a recovery | Changed: from the time at which the status is `ok` | Until then the status names unreserved traffic as shed, and shed tiers are catching up. |
| Goodput is measured in the third second after a resume | Stays | It is the first whole second after the deadline. The scenario's test also measures the second one. |

## Defects

- **Too lenient.** A tier that the status named once was excused for the whole period of constant capacity. It is now owed
  its whole reservation whenever the status omits it, from 5 s after the change of capacity on.
- **Wrong.** Overlapping slowdowns of one disk multiply in the cluster, but the checker used the last factor only. It would
  have reported a correct capacity as wrong.

## Known gaps

- Repair of corruption is pending "at once", but the record does not say which disks were hit, so the floor is judged only
  from the time at which a disk has repair I/O waiting.
- Under `degraded` the checker gives each tenant a lower bound. That a lower tier gets nothing while a higher one is shed, and
  that tenants of a tier lose equal fractions, is asserted by the brownout test only.
