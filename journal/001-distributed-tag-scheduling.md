# Distributed tag scheduling: what exists, and what tierq takes

## The problem

A tenant's reservation, weight and limit apply to the whole cluster, but each of 7,200 disks decides alone. A tenant
with 100 requests per second reaches a given disk about once every half minute, and through any of several gateways.

## What was read

The client and its trackers in `src/dmclock_client.h` of [ceph/dmclock](https://github.com/ceph/dmclock), excerpts of
the threads linked below, and the abstracts of
[DSFQ](https://www.usenix.org/legacy/events/fast07/tech/full_papers/wang/wang_html/index.html) (Wang and Merchant,
FAST 2007) and of Jin, Chase and Kaur's work on SFQ(D) and request windows. The mClock paper itself was not opened; its
formulas below are the ones that Ceph implements.

dmClock keeps three tags per client and server:

    R = max(R' + rho / reservation, now)
    L = max(L' + delta / limit, now)
    P = max(P' + delta / weight, now)

`delta` is the service that the client got elsewhere since its last request to this server, and `rho` is the reserved
part of it. Due R tags go first. Otherwise the smallest P whose L is due is served.

## Why it cannot keep the promises as published

| Weakness | Evidence | Consequence |
|---|---|---|
| A tag is relative to the previous tag at the same server | `max(..., now)` with no previous tag is `now` | The first request at each server is free. With 7,200 servers that is most requests of a small tenant, and all of them after a restart. |
| Feedback is a difference | `OrigTracker::prepare_req` resets its counters when it sends | A lost message loses service for good, and the tenant draws its reservation twice. |
| Feedback counts completions | [Pull request 23](https://github.com/ceph/dmclock/pull/23): in-flight requests are not counted | A burst passes before any tag moves. |
| The limit is approximate | [Issue 21](https://github.com/ceph/dmclock/issues/21): a maintainer says that it "can never be perfectly enforced" | No bound per window. |
| Tags go stale in long queues | [Pull request 4](https://github.com/ceph/dmclock/pull/4) | Rates oscillate. |
| Refunds of R tags are delicate | Pull requests [6](https://github.com/ceph/dmclock/pull/6), [58](https://github.com/ceph/dmclock/pull/58) and [80](https://github.com/ceph/dmclock/pull/80) each correct them | Avoid refunds altogether. |
| State per client and server | One record for every client that a server has seen | 3,000 x 7,200 records. |
| Weights act only where a queue offers a choice | DSFQ also works by delaying tags at the server | They need deep queues, and deep queues are the tail latency that we want to remove. |

## Options

| Option | For | Against |
|---|---|---|
| dmClock with absolute counters in place of differences | Survives loss | Still free first requests, and still tenants x disks of state |
| A controller that places tokens on each server | Exact within a period | Central work per tenant and server |
| Buckets at the gateways only | Simple | No protection at a hot disk, or from repair |
| Request windows at the gateways only | Short queues, shares by weight | No reservation, and nothing relates one gateway's window to another's |
| **The clock at the gateway, the tags at the disk** | See below | The disk trusts the gateway's arithmetic |

## Decision

The gateway is the only party that sees all of its tenant's requests, so it keeps the cumulative counters. Each request
carries their balances, and the disk turns those into tags with no memory of earlier requests. A lost message then
affects that one request, and a restarted disk has nothing to forget.

Disk queues stay short, so weights have to be decided at admission. That takes request windows, plus something to relate
the gateways' windows to each other ([03](003-weights-across-gateways.md)). Repair is a class in a tree of token buckets
([02](002-repair-in-idle-gaps.md)). Promotion needs no message and no refund ([04](004-promotion-without-messages.md)).

dmClock stays in `src/baseline`. It gets two things that the original lacks, to be a fair opponent: one set of tags per
tenant, so that several gateways' feedback adds up, and one second of burst on its limit tags.
