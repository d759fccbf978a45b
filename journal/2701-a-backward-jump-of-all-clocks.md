# A backward jump of all clocks expired objects early (L3)

**Found by** the independent check of the proofs ([2663](2663-the-check-of-the-proofs.md)). [2501](2501-a-doubtful-clock-delays-expiry.md) had argued that processes whose clocks are all three days behind have the state of a correct run.

## Cause
That holds only for a process that started with the error. A running one sees its wall time fall against its monotonic clock, and the gateway did not use that.
It also ignored disagreeing clocks once two racks confirmed its time, and did not count its own clock among those that disagree with the nodes' majority.

## Fix
`NodeWallClock` keeps the maximum of the corrected time's offset from the monotonic clock. An object that is written below that maximum stores the difference as its lag, which rules add to its date.
Any two disagreeing clocks now count too, whatever the racks.

| Option | Verdict |
|---|---|
| Watch only the own clock | It misses nodes that jump and outvote a right gateway. |
| Start the maximum at the own clock | A gateway that alone is ahead would delay every expiry. Its start counts only if its clock has jumped back before the first comparison, which covers idle threads. |
| Keep the maximum for good | A jump back can be a correction. New objects would then expire late until every gateway restarts, so it is kept for 7 days. |

## Cost
Expiry is late by up to 7 days for objects that are written in the week after a correction of clocks that were ahead. One wrong rack of three or more now delays expiry by its error too, up to 7 days.

## What remains
A gateway that starts while eight of nine nodes share its error has no evidence (`KnownIssueCommonClockError.*`, which now restarts the gateway). Before the finalization, no lag is stored.

## Tests
`WallClockTest.AnObjectSurvives*` and `RackClockTest.AnObjectSurvivesTwoRacks*` fail without the fix. The first of them was the expected failure. `.AGatewayThatStartsAloneAhead*` guards the second option. All run in the simulator.

On real processes, a preloaded `clock_gettime` moved the wall clocks of the nodes, the gateway and the client back by three days during 100 PUTs. In one run each, a rule of one day then deleted all 100 before the fix, and none after it. They expired once the clocks were 49 hours ahead.
