# Margins of the gating simulations

A simulation that gates CI is one sample: any change of timing draws another. To estimate how often each flips, I ran it with the
same workload and a network jitter that differs by multiples of 100 ns, through a throwaway patch.

## The campaign

Seeds 1-120 of `qos_campaign`, before and after the fixes of [657](657-a-stall-reversed-the-queue.md) to
[660](660-a-short-stall-was-reported-as-a-shortage.md). The machine had no time for 400, and a difference of this size may be chance.

| | Seeds that break a promise | `reservation` | `degraded` | `weight` | `repair_floor` | `isolation` |
|---|---|---|---|---|---|---|
| Before | 36 | 24 | 7 | 8 | 1 | 1 |
| After | 33 | 22 | 6 | 9 | 0 | 1 |

## What is still marginal

Rows with an asterisk were measured with the turns by queue length, which 657 then dropped.

| Test | Runs that fail | What fails |
|---|---|---|
| `DoubleDipSize/40` | 4 of 10, and 3 of 10 before | A small tenant is one read short while feedback is lost (up to 10%); `weight` by 4-6%; `repair_floor` at 15.0%. Not traced. |
| `DoubleDipSize/14`* | 1 of 8, and 3 of 8 before | A small tenant is one read short. Not traced. |
| `CpuShortage.GoodputReturnsAfterAPauseOfAllNodes`* | 1 of 8 | Goodput is 46% after 2 s: most spare requests are refused until 3 s after the resume. |
| `SoldOut/1` to `/4`* | 2 of 32 | A tiny tenant's `weight`, or the p99, which is the third-worst of about 200 requests. Its margin was 6-16% in 31 runs, and -1% in one. |
| `PauseStorm.TierqKeepsEveryPromiseAndRebuildsNoNode` | 1 of 20, and 7 of 20 before | `reservation`, as in 657. The margin of `overload` was 3-11%. |
| `RemoteSite`* | Not measured after 660 | Its expected failure of `weight` is as narrow as 1%, at 94% busy disks. |
| Seed 13* | 0 of 8, and 3 of 8 before | Its tenants still fill their quota, as in [659](659-a-failed-reply-was-charged.md). |
