# 141. The floor of a disk on which repair waits briefly

## Problem

In seeds 31, 53 and 316 of the random scenarios, one disk gave repair 12.9-14.9% of the time in which it waited. On disks of
60 ms, a run had 10.5%. The floor's rate makes up for one slice in 10 s, but a window may hold only 1 s of waiting.

- **The end of a wait.** A long slice leaves a debt. A window that starts after that slice sees the whole debt being paid, and
  then only a short last I/O.
- **The start of a wait.** The I/O in service and one with priority go first, and the bucket started without a lead.

## Options

| Option | Verdict |
|---|---|
| A rate that covers any 1 s | Rejected on paper: 21% with slices of 90 ms, which a sold-out cluster does not have. |
| No debt once the queue is empty | Rejected on paper: a single stream would be forced every time, as in [63](063-repair-on-saturated-disks.md). |
| **Force repair when its remaining backlog could no longer make up for its wait, and start with a lead of two I/Os** | Chosen. Neither changes the share of a disk with a long backlog. The three seeds held. |

A new property test draws rounds of I/O on disks of 4 to 63 ms. It still failed, at 11.8%, when requests with priority passed
every forced slice. They now pass only while repair is less than 30 ms and one I/O's share behind. 2,000 seeds then passed.

## Limit

A single tenant I/O of more than 0.85 s breaks the floor of a repair I/O that arrives behind it. Repair avoids such disks.
