# With two racks, a shared wrong clock expired objects early (L3)

**Found by** the tests of [2447](2447-a-gateway-shared-its-racks-wrong-clock.md). A gateway and one of two racks were three days behind, and a rule of one day deleted new objects at once.

## Cause
No vote can decide that case: it looks the same as the other rack being three days ahead. But the gateway used one time both for an object's date and for the evaluation of rules, and only one direction of an error loses data.

## Options
| Option | Verdict |
|---|---|
| Date the object by the latest clock | A rack that is ahead would date objects in the future. |
| Answer 503 while the racks disagree | One wrong rack would stop all writes. |
| **Keep the date, and store how far it may lag** | Rules count from the date plus that lag, and are evaluated by the earliest plausible clock. |

A disagreeing clock is plausible unless nodes of two racks confirm the gateway's time, or it is a single node's. That covers clusters without rack labels too.
The second half closes a case that no row had named: a gateway that is *ahead* together with one of two racks expired objects early.

## Cost
While such clocks disagree, expiry is late by their error, at most 7 days. An object that is written meanwhile has one more field, and keeps that delay.

## What remains, and why
If the gateway, two racks or all but one of the nodes share the error, that is what one wrong rack or node looks like from the other side. With all clocks wrong, every process has the state of a correct run three days earlier
(`KnownIssueCommonClockError.*`). Before the finalization, nodes of 0.7.0 send no time, and its gateways read none.

## Tests
The three `TwoRackClockTest.*` and `WallClockTest.AGatewayThatSharesTheWrongClockOfMost*` fail without the fix. `.OneNodeWhoseClockIsBehind*` guards its limit.
