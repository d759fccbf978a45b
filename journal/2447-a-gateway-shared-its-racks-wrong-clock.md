# A gateway shared its rack's wrong clock (L3)

**Found by** the tests of [2120](2120-one-wall-clock-could-expire-objects.md). With a gateway and one of three racks three days behind, some new objects got that date, and a rule of one day deleted them at once.

## Cause
The gateway needed most of the last nine nodes against it. Five or six of those nine can be of the wrong rack.

## Fix
Racks vote too. The gateway also takes the nodes' time if all samples of two or more racks disagree in one direction, and those are most of the racks that it has samples of.
It applies only to labelled racks: the hosts of three nodes can be containers on one machine, which caused the loss that 2120 describes.

| Other option | Why not |
|---|---|
| Keep more samples | Each reply to a lookup searches them, and corrected clocks would count later. |
| Date an object by the latest clock of any rack | One rack that is ahead would then date objects in the future. |

## What remains
If the samples are of the wrong rack and one other, the gateway keeps its own time. That happened to none of 4,000 objects in 20 seeds of the simulator with three racks, but it is the normal case with two racks (`KnownIssueRackClock.*`).
Two racks with the same error now also outvote a right gateway whose samples have only one further rack, even if that has most of the nodes.

## Test
`RackClockTest.AGatewayThatSharesARacksWrongClock*`, which was an expected failure.
