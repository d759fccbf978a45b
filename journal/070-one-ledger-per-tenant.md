# One ledger per tenant

Unless stated, figures are from the simulator at size scale 4096, on a sixth of `sold-out.toml`: 36 disks of 4 ms, 513
saturating tenants, 4 gateways, and a node lost. Most rows are one to three seeds, and each includes those above it.

## The problem

The scenario had been made easier: its 2,700 smallest tenants only read 4 KiB. With three Zipf groups of 1,000 tenants
and the default request mix, it failed in two ways.

- Each tenant got one of its largest requests per 10 s on top of its reservation, so that no window could miss it. That
  is 6% of the disks, beside 81% for reservations and 16% for repair. The largest bronze tenant fell 1.3% short.
- A spare share is about 15 requests in 30 s, and the tolerance is two. Four gateways each ran their own fair queue, so
  a tenant could be four requests ahead or behind. One got 17 units for 46.

## Options for weights

| Option | Why not |
|---|---|
| Correct the gateways' tags from a total at the owner | All gateways see the same tag come due and each admits a request. Kept for shares over 8 requests per second. |
| The owner hands out start tags in advance | A tag is stranded when its request leaves with reservation tokens. |
| Pace each tenant at `reservation + weight * spare rate` | Not self-clocked: the load follows the controller by up to a request interval, which is seconds. |
| Permits, separate from the reservation | Each stream is up to one request ahead, which uses the whole tolerance. Kept for tenants with a limit. |
| **Permits that pay the reservation pool's debt** | Chosen. One clock, and the window still paces, because a request occupies it while it asks. |

Only the chosen and the kept ones were built.

## Options for the reservation's window

A window that starts just after a request lacks that request, so something has to be granted ahead. A short script with
one ideal tenant gave the mean excess per 10 s, for a largest request of 9.9 units and reservations of 1 to 10 units/s:

| Rule | Excess in units |
|---|---|
| A constant rate that covers the largest request | 8.4-9.8 |
| Grant early when a window would end short, and forgive the debt | 4.1-6.4 |
| The same, and keep the debt | 2.7-3.0 |

The ledger keeps the debt up to one request. A new owner has no history, so gateways return to the constant rate for 10 s
after a change, and take one request in advance.

## What went wrong on the way

| Symptom | Cause | Change |
|---|---|---|
| 152 of 506 tenants off by more than the tolerance, or short | The starting point | |
| 52, and 5 short by up to 11% | The ledger, first version | |
| With only 4 KiB reads, `weight` broke in the first windows | Congestion was recognized after about 45 I/O times, and until then spare requests needed no permit | A faster filter for the onset. Together with fewer hedges, `weight` held in that variant. |
| A token went to a request that was refused in the same 100 ms | The timeout ignored grants on their way | Such a request waits up to 300 ms longer. |
| A granted request completed 1.1 s later | First guess: a hot disk. Small tenants now go ahead there, which did not end the failures. | |
| The same | A request with a permit was promoted at the time of the gateway's fallback, seconds away, because its reply had not been applied | The permit carries the time. |
| A window short by 0.3-2 units, and a later request served at once | Cached tokens counted as service | Small tenants get no extra tokens, and return stranded ones. |
| A tenant had no request at any gateway when its grant was due | Several had timed out together, and were told to wait 1 s | The delay after a timeout is 10 ms. |
| Hedges took 1.5-1.9% of saturated disks | Requests that are held back on purpose looked late | Longer hedge delays: 0.0-0.1%. Repair took the time, not the tenants. |

Three things gained nothing. A spare queue target of 18 instead of 11 left repair at 18.6% and the tenants worse off.
Granting first the request that exceeds the deficit least left 13 of 456 small tenants out of tolerance, against 17
without it and 13 with twice the preference. Keeping two requests of debt made it 26.

## Where it stands

The pool's rate ended at half a largest request per window, with early grants for the rest, so that one lost grant is
less likely to break a window. It was changed together with the retry delay, and not measured apart.

| Run | `reservation` | `weight` |
|---|---|---|
| 36 disks, two seeds | Held | 12 and 8 of 456 small tenants out of tolerance, by up to 1.5 times |
| 18 disks, repair to the end of the run | One tenant 2.4% short | 9 of 225, up to 2.8 times |
| 18 disks with a third of the data, as in CI | Held | 12 of 225, up to 1.2 times |
| 18 disks of 8 ms, two seeds | 5 and 4 tenants short, by up to 2.6% | 8 and 7 of 113 |
| 18 disks, no node lost | Held | 1 of 225, in a period that starts at 0.5 s |
| Real processes, full size, one run | 4 tenants short by up to 1.1%; the worst is on/off | Worst: 38 units for 57, from 0.6 s |

While repair runs it takes 17-23% of the disks, because catching up on its floor goes ahead of spare requests. Spare
capacity is then zero, and no tenant can be brought level with one that needed early grants. The real run had a million
busy replies; that on/off tenants fall short because they back off is a guess that was not traced.

Of the 11 seeds up to 160 of `qos_campaign` that broke `weight` before, 8 still do: 15, 21, 24, 35, 61, 71, 126 and 142,
by 11% to 170%. Those examined have a few large tenants on disks of 16-24 ms, so the ledger does not address their cause,
which was not traced. Seed 94 broke because a tenant sat at its limit for part of the period. The checker now leaves such
a tenant out.

Three simulator tests then failed after unrelated changes of timing, and the figures above predate their fixes.

| Failure | Change |
|---|---|
| A lender that returned from idleness was 0.4% short, and a tenant of the CI form 2.8% | A tier's window grows to twice its peak at once while queues are far below its target. Doubling its initial size instead fixed only the lender. |
| The same tenant, which has a limit | Tenants with a limit keep the whole margin. By itself this did not fix it. |
| The greedy tenant of `pause-storm.toml` was 8% short | The longer wait before a refusal leaves 128 I/O times for service, and no longer applies to a request that waits for its limit. |

## The request in advance, removed

In 3 of 16 fresh seeds of the small `sold-out.toml`, the largest bronze tenants fell 19-23% short after the node loss, while gold and
silver got 60% above their reservations for a second. The ledgers were lost, and 250 small tenants each took a request in advance
on top of the larger margin. Those tokens outrank bronze, and 79% plus the repair floor leaves no room for both. Simulator:

| After a lost ledger | Worst shortfall in seeds 101, 113, 115 |
|---|---|
| A request in advance, and the larger margin | 19%, 23%, 23% |
| Only the advance | 14%, 16%, 17% |
| Neither | 10%, 6%, 15%, now of small tenants |
| Half the advance, and the margin | none |
| **Only the margin** | none |

`weight` still breaks in all three seeds with either of the last two rows.
