# Three sides can exceed a quota (L4, L5)

[2075](2075-quotas-in-escrow.md) left this open. With 80% of a quota in one isolated cell, each of two others can add 20%. `KnownIssueUnevenQuota.*` now shows it.

## The attempt (4ed4dda0, reverted)
A side got its share not of the quota, but of the quota less the frozen bytes. The shares of all writing sides then sum to at most what the others leave, for any number of sides.
It applied only if the frozen groups had 14 nodes or more, since fewer cannot form two commit quorums. The new test passed.

Three others failed: both `CountsExactlyIfTheNodesFailAndReturnOneByOne`, and `CountsExactlyIfOneOfTwoPausedCells*`. After an ordinary outage, a tenant below its quota and its share got 503.
**Wrong guess:** that the loss of one cell of 12 nodes stays below the threshold. Slots move while its nodes fail one by one.

## No rule serves both
Let cell A hold 80%, and B and C nothing. In run 1, A and C are down, and B must accept 20%: the tenant stays below its quota and B's share, and a write to an available group depends on no other group.
In run 2 the same holds for C. In run 3 the three are only cut off from each other. B gets the messages of run 1, and C those of run 2, so both accept.
