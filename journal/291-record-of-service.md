# The record of service

## Problem

An operator could not show a customer what it had received. The counters lived in the leader's memory, and a scrape every
15 s cannot judge a window of 10 s.

## Adding up the gateways

Gateways reported every second, each on its own phase. Spreading such a report over the leader's seconds moves up to a second
of service across a window's end, which is 10% of the window, and costs work per second and pair although reports get rarer
as the cluster grows. Instead the leader's reply says when the current step ends, and every gateway cuts its report there. A
step counts only if each gateway's reports add up to its length within 100 ms.

That rule alone missed a case, which the first test found: a gateway that is cut off from the leader for 8 s was a gap for
one step, and then was forgotten like a dead one, although it may go on serving. The leader cannot tell the two apart. The
gateway can: its first report that arrives says how much time was lost before it, and that range overrides the coverage.

## What is owed

The promise speaks of an ideal server, which needs each request's arrival time. From sums per step:

| Rule | Fault |
|---|---|
| The reservation | Every light tenant falls short |
| The demand, up to the reservation | A closed-loop tenant that is starved also asks for little |
| The reservation times the fraction of time with a queue | One small request that waits 50 ms owes 50 ms of a large reservation |
| **The reservation if backlogged through the step, else the demand up to it** | Chosen. It misses a shortfall made of waits under a second that end in success. |

## Where it is kept

| Option | Why not |
|---|---|
| Objects in the store itself | A controller would need a gateway's data path, and the record would be missing when it matters most |
| Files at each controller | A new leader has none of its predecessor's |
| etcd, with old rows deleted by time | A wall clock that jumps ahead a year deletes everything |
| **etcd, as rings of rows** | Chosen |

A full etcd stops the control plane, so the size had to be bounded by construction. A ring overwrites only the slot that it
writes, and needs no deletion. Rows are compressed, because a histogram is mostly zeros. A flush adds to a row under the row's
revision and is never repeated, so after a timeout the row has either the service and its coverage or neither.
