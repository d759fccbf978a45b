# After a partition, all nodes searched for the leader in step

## Problem
`PolicyChangeTest.RevocationFailsWhileTheDataPathServesWithoutControllers` began to fail after a change that moved the end of its partition by 14 µs. It expects a pending revocation to apply within 1 s of the healing.
With the healing shifted in steps of 100 ms, it failed at 4 of 16 phases. The first node returned up to 1.2 s after the healing.

## Cause
The first guess was that the connections are replaced in step. A random shortening of the second timeout made it worse: 7 of 16.

The log showed that the search sets the pace. It asks with a long poll, waits 1.25 s for the replies, and sleeps for up to 0.5 s. All processes begin at the same moment, so they stay nearly in step.
The pings also came so far apart that a follower's silent connection was never replaced.

## Fix
A process that hears no controller asks without the long poll, and waits 250 ms. The test passes unchanged, and at 32 of 32 phases.
With five controllers and partitions of 5-13 s, a search finds the leader after 0.8 s on average and 1.7 s at most, instead of 1.6 s and 2.6 s (simulator, 40 phases).
A process that is cut off sends 2.6 times as many of these small calls.

Test: `FailoverTest.ASearchFindsTheLeaderWithinTwoSecondsOfAPartitionsEnd`.
