# Three sides divide the remainder of a quota (L4, L5)

**Found by** the review of the escrow ([2075](2075-quotas-in-escrow.md)). With 80% of a quota in one isolated cell, each of two others could add 20%.

## Cause
Each side took its share of the whole quota, and checked the total against the frozen bytes. Two sides thus spent the same remainder.

## Fix
4ed4dda0 is back. If the frozen groups have 14 nodes or more, which two commit quorums need, a side gets its share of the quota less the frozen bytes. `spec/quota_three_sides.pml` fails without that.

**Wrong guess:** [2505](2505-three-sides-of-a-quota.md) reverted it, and argued that a tenant below its quota and its share must be served. The independent check ([2663](2663-the-check-of-the-proofs.md)) rejected that: a 503 is a correct answer, and a passed quota is not.

| Option to narrow the cost | Why not |
|---|---|
| Count only the frozen nodes that the map has as down | A side without a leader has an old map, in which all are up. |
| Leave out the members of counted groups | A counted group can have members on another side. |

## Cost
Availability, only for tenants with a quota and only beside such frozen groups. With a fraction *f* of the groups frozen, an evenly spread tenant gets 503 from 1 / (1 + *f*) of its quota: 75% for one of three cells.
A cell of 12 nodes reaches the threshold too if its nodes fail one by one, because its slots move meanwhile. In the tests, its groups then had 24 and 36 nodes.

## Tests
`CellOutageQuotaTest.ThreeIsolatedCells*` was an expected failure.

Three tests required the write that is now refused, because their side cannot tell their outage from three sides. They keep their faults and objects, and now also compare the ledger's bytes with the exact total.

- Both `CountsExactlyIfTheNodesFailAndReturnOneByOne` require the 503 while 14 nodes are frozen, and count a write and a delete under a raised quota. With fewer, their check is unchanged.
- `CountsExactlyIfOneOfTwoPausedCells*` requires room for exactly one object at the new bound.
