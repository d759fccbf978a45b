# What a tenant is owed in a window

## Problem

The promise calls a tenant backlogged if an ideal server at its reserved rate is never idle in the window, and then
demands reservation × 10 s with no tolerance. The direct implementation runs one such server over the whole run. The
real cluster is usually far ahead of that server, because it serves requests within milliseconds from spare capacity. The
ideal server then carries a backlog into a window that the cluster has already served, and the window may not contain
10 s of demand at all.

## Options

A model, not the system: 300 tenants with Poisson arrivals at 200 requests/s for 60 s, prices of 1 and 11 units, and
every request served within 1-5 ms. No server could do better, so every failed window is the checker's error. There are
150,300 tenant-windows.

| Rule | Demand / reservation | Backlogged windows | Failed windows |
|---|---|---|---|
| One ideal server for the whole run | 0.93 | 788 | 388 |
| | 1.0 | 87,157 | 30,519 |
| | 1.2 | 149,462 | 0 |
| **Its backlog capped at the work that the cluster left unserved** | 0.93 | 14 | 0 |
| | 1.0 | 1,046 | 0 |
| | 1.2 | 11,868 | 0 |

The gold tier of `node-loss.toml` runs at 0.93, so the first rule would fail a perfect cluster on the headline scenario.

A third option, restarting the ideal server in each window from the outstanding requests alone, was rejected on paper.
It forgets refused requests, so a cluster that answers "busy" instead of queueing would rarely see a backlogged tenant.
The cap counts refused work as unserved, which keeps such a tenant backlogged.

A backlogged tenant is also never owed more than its outstanding requests plus those that arrive 100 ms before the end of
the window. The guess was that the model above needs this, for a request that arrives in the last millisecond. It does
not: without the rule it still had 0 failures. The rule stays for another case, a tenant that was refused, did not retry
and then stopped. Its ideal backlog lasts, but the cluster has nothing left that it could serve.

A closed loop slows down with the system, so its arrivals understate its demand. The record says when a client
saturated, and those windows are owed the full reservation whatever arrived.

## Cost

The server's idle time in a window depends only on the minimum of (arrived work - reserved work) over the window's
arrivals. A sliding minimum makes the check linear in requests plus windows, in place of one replay per window. Policy
changes, shed tiers and lost leases all become steps in one rate function, so `degraded` reuses the same code.

## Estimates

Clients cannot see leases. The excuse for a lost gateway's lease is estimated from that gateway's part of recent demand,
and is zero when the rest of the limit still covers the reservation. Excusing 3 s for every tenant with a limit would
have been simpler, and would have hidden any failover bug that lasts less than a lease.
