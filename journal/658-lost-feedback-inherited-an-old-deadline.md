# Lost feedback inherited an old deadline

Found by running `DoubleDipSize.TierqKeepsEveryPromise/14` with different network jitter. In 3 of 8 runs a small tenant inside
its reservation fell short, because one of its reads took 1.3-2.8 s while feedback was lost.

A disk gives a request without feedback its tenant's latest tags. For a small tenant those can be of a large write, long
finished, whose deadline was 3 s. The later read then waited behind every backlogged tenant.

A reserved deadline now shrinks by the time for which the tenant has sent the disk nothing, since the work behind it has drained.
A tenant that keeps sending keeps its deadline. Spare tags do not age, or lost feedback would promote every slow tenant.

Test: `DiskScheduler.LostFeedbackInheritsNoDeadlineThatHasRunOut`.
