# 77. Merges, rebalancing and scrub beside repair

## Merges after a node loss

When a node is marked out, each of the others joins many groups at once: about 70 in `node-loss.toml`. Every join is a merge
of that group's records from eight members. They ran back to back, in the first second of repair, on the event loops that
serve the tenants.

| Option | Verdict |
|---|---|
| A fixed rate of pages per second | Rejected on paper. A node that returns empty joins 1,200 groups, and would lack its vote in some of them for over 20 s. |
| Merge a group only when its disk runs out of repair work | Rejected on paper, for the same reason, and because the backlog and the deadline's pacer would be unknown until the end. |
| **Spread the merges over 3 s from the join** | Chosen. The interval is the time left divided by the merges left, so there is no rate to tune. |

A merge is not deferred while its disk has fewer than 8 shards to restore, so repair starts as early as before: in the
simulator it has over 85% of an idle cluster from 200 ms on. Nor is it deferred for a member that restarted, or in a group that
has lost a second member.

A merge that lacked sources was retried every 50-100 ms for ever. It now waits a quarter of the time for which it has failed,
up to 2 s. Plain doubling would reach 2 s after an outage of 3 s, and delay the restart of a whole cluster by as much.

## Rebalancing held repair's workers

A disk had three workers for copies and rebuilds together. Repair outweighs rebalancing 16 to 1 at a source, so three copies
in progress could hold all three for as long as they starved. This was found by reading, while writing a test for the same
failure in another system. Each kind now has its own workers and its own slots in a disk's queue.

The first attempt refused rebalancing and scrub whenever 12 background I/Os of any class were queued. A repair keeps about 21
on each disk, so scrub fell to 0.08% of the disks' time. The bounds are now per class.

Three workers were also too few for rebalancing, because a copy has one source where a rebuild has six. In `lending.toml` with
one disk per node, two new nodes stayed nearly empty for 30 s. The disks were 92.6% busy, which broke `weight`, and the old
disks alone could not carry reservations of 76% of the capacity. With 12 workers both promises hold.

That second failure is a limit that remains: the capacity counts a new disk at once, but the disk serves requests only as
it receives data.

## A collapse of repair

Seed 170 of the random scenarios loses two nodes, and only 41% of its repair I/O restored anything. A rebuild whose sources
refused it gave up, but its other reads stayed queued, and its worker began the next rebuild at once. Those reads filled the
queues further, so the state sustained itself. A failed rebuild now waits for its own reads, which bounds a target's reads at
18. The same seed then has 97%. This is probably also why 8 workers failed in [63](063-repair-on-saturated-disks.md).

## A lender that resumes on a nearly sold-out cluster

At 64 s of `lending.toml` the silver lender resumes with a burst, and its window was 0.4% short. The guess was that the burst
was admitted as spare and waited at the disks. But shortening gold's catch-up had no effect, and promoting those requests earlier
made the shortfall larger. It holds now that the window of a returning tier opens at once.

## Lending inside a tier

An idle reservation goes to its own tier first only in the order at a disk. Giving the tier the throughput as well would break
`weight`, which divides all service above a tenant's own reservation by weight, across tiers. `lending.toml` shows the order
with two equal light tenants in different tiers.
