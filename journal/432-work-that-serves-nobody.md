# Disk time that serves nobody behind a slow link

Simulator, `remote-site.toml`, size scale 1,024, one run each, with the sequencers of version 0.4.0.

## Problem
After [292](292-nodes-behind-a-slow-link.md), the disks were 77% busy for tenants who completed 60%. At 40% of open-loop load the
cluster collapsed to 3%. I expected hedges, but they were 0.2%. Counters found two causes:

- **43% of the prefetches were never claimed.** A shard was kept for 200 ms at most, and a lookup with a lost segment took longer.
  The read was then repeated.
- **The gateway took TCP's retransmissions for a lack of CPU time**, and refused as many requests as it served.

## Change
A member starts no prefetch that it could not keep for 16 lead times (1407a29). With that, and an allowance of four round trips in
`StartWindow`, tenants completed 90% of the disks' time, and `reservation` held by 8%. The allowance was not kept, because the window
now uses what the nodes report.

## What failed
The far nodes were then 97% busy and the near ones 82%, because a member that has not answered counts as a wait of 40 ms, which is
less than the others quote.

| Rule for a member that has not answered | Disks busy |
|---|---|
| **40 ms** | 90% |
| After all that have | 82%: the near nodes saturate, and the far ones are at 63% |
| The same, but the lookup waits as long as the read would | 85%, with lookups of 240 ms |

So the balance is an accident. With the next version's window it is still 90.3%. The mean of the other quotes gave 91.6%, and random noise of 4 to 20
round trips against herding 92.1%; neither was kept. The far disks then idle with queues as long as the near ones', probably because a retransmission
stalls a link for as long as a queue of 16 lasts. **`weight`'s 95% is missed.**

## A limit
A write takes three round trips. At 80 ms that exceeds what `reservation` allows a light tenant, on any schedule.
