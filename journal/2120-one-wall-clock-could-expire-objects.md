# One wrong wall clock could expire objects early (L3, J8)

**Found by** the review of 0.7.0's expiry (1831). A gateway whose clock was days behind dated a presigned upload by it, and a rule deleted the object at once. One whose clock was ahead expired objects after half of their time.

## Cause
One gateway's clock decided both the object's date and the time of a pass. A signature bounds that clock from one side only.

## Options
| Option | Verdict |
|---|---|
| Compare with the leader's clock | Two clocks cannot tell which is wrong, so one controller could stop all writes. |
| Answer 503 beyond 15 minutes from the nodes' median | A rule counts from the next midnight, so 15 minutes can still be a day. It also fails requests that can be served. |
| Use the nodes' median beyond 5 s (chosen) | Every write and every pass follows a lookup, whose five replies now carry their wall times. |

The median advances with the gateway's monotonic clock, so a jump between a lookup and the commit changes nothing. A reply that took over 1 s is no sample, since a paused gateway would otherwise take its own clock for ahead.
A PUT's start is now measured back from its commit, because a thread's first request starts before any lookup.

The bound on the rate of the rule time stays. It covers a time source that moves all clocks, and nodes of 0.7.0, which send no wall time.

## The first version caused a loss (fixload-1)
It took the median of the last five nodes, and gave the gateway's clock no vote. The independent check of the fix set the clock of three of 12 nodes back, as on one machine. 7 and 16 of 480 new objects were deleted, which 0.7.0 does not do.
I had counted clocks by process, but nodes share their machine's.

The gateway now keeps its own time unless at least four and most of the last nine nodes disagree in one direction. They must be of several racks, or of several hosts without rack labels, unless all nine are of one.
The comparison starts with the finalization, because the first upgraded rack would otherwise supply every sample.

## What remains
If the gateway shares its wrong clock with a rack, the right clocks are not always most of the last nine, and some objects get the wrong date, as all did in 0.7.0 (`KnownIssueRackClock.*`). Counting one vote for each rack would narrow that.
Up to 16 deletes that are in progress still follow rules that were just replaced (J8's second half). Signatures and keys expire by the gateway's own clock.

## Cost
Nine bytes and one reading of the clock for each reply to a lookup; not measured.

## Tests
`WallClockTest.*` and `RackClockTest.*` replace `KnownIssueExpiry.*`, which ran on a store without nodes.
