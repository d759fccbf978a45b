# 142. Shedding by the part that fits

All figures are from the simulator: `qos_campaign --brownout`.

## Problem

24 of seeds 61 to 160 broke `degraded`, after the first row of the last table was fixed. A gateway learned of a brownout only from
queues of 24 to 44 requests per disk. So the tiers that fit were late, the shed tier absorbed every fluctuation, and its window
could close for seconds. Without feedback, disks counted every request as spare, and gold got as little as 15% of its due.

## Options

The hard seeds are 36 that broke a promise in an earlier run, so they favour any later option. The last rows add three more.
Changes to the token pools were merged between rows 4 and 5, and to the spare level between rows 7 and 8.

| | Option | Seeds that break `degraded` |
|---|---|---|
| 1 | None | 24 of 100; 28 of 36 hard ones |
| 2 | A disk that is too slow for the reservations serves the tiers in order | 4 of 8, against 3: the light tenants of the lower tier were late instead |
| 3 | That, with priority requests passing, and queues a third as long | 20 of 100, with smaller shortfalls |
| 4 | Receipts carry the disk's speed. A gateway admits the part of each reservation that fits at the first level, and disks serve the levels in order. | 17 of 36 |
| 5 | The rest waits at the disks like spare requests, so it is promoted. It counts six times in the queue length. | 12 of 36 |
| 6 | That, with earlier promotion; and 1 s of credit; or with 10% more counted as fitting | 17; 14; 15 of 39, against 15 |
| 7 | Row 5, with a tenant's debt kept as cost instead of time, because a small tenant's share of a gateway changes | 9 of 39 |
| 8 | That, with the tiers in order among due requests, except for priority | 9 of 39 |
| 9 | **That, with gold at a level of its own** | 9 of 39 |

Row 7 broke `brownout.toml` with one disk per node in 3 seeds of 3: on its slower disks gold waited among silver. With row 8 it held in 3
of 4, and a small gold tenant was 0.1% short in the other. In `oversold-restart.toml`, gold then waited 0.8 s at one gateway while
silver caught up through the same window. With row 9, `degraded` held there, and by 1.9-2.0% in those three seeds.

Scaling the token pools by the part that fits was rejected on paper. What a higher tier leaves unused would go to unreserved
traffic before the shed reservations.

## The status

| Symptom | Cause | Change |
|---|---|---|
| `degraded` with nothing named, in 8 of 60 seeds | A new leader answered before its first sample and the nodes' reports | It waits for them, for up to 1 s. |
| It flapped | A leader that was cut off reported `ok` without having committed it | The status has the committed state. |
| `ok` came 10.8 s after the recovery | The successor waited 5 s again | It waits 3 s. |

## Result

Of the fresh seeds 2,001 to 2,250, 20 still break `degraded`. The next step is to keep a small tenant's fitting part in its
ledger, instead of at each gateway.
