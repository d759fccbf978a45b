# Gateways held each other's claims (speed-2)

**Found by** the independent check of the speed changes, on real processes, and in 0.7.0 too. A tenant with a reservation of 10 and a limit of 20 sent PUTs of 30 units through four gateways.
Half of such tenants completed one every 5.25 s, without any fault. In the simulator, 9 of 15 runs with four or eight gateways were 9-40% short.

## Cause

A claim bounds 20 intervals, from 10 s down to 0.5 s, and a reply needs room in all of them. A gateway that had waited for 1 s kept whatever its own completions freed, so that smaller requests elsewhere could not starve it.
The short intervals free first. So one gateway held the price in the short intervals while it waited for a long one, which the others held while they waited for the short ones. The shortest has room for only one such price.

The report's guess was that each gateway holds a part of a price. They held whole prices, in different intervals.

## Options

| Option | Verdict |
|---|---|
| Only the oldest waiter keeps its bounds | It needs the ages in the claims, which are stored. Not built. |
| Brokers whenever a price is large | They start only at the finalization of an upgrade. Not built. |
| Acquire the intervals from the longest to the shortest | A gateway holds nothing in the intervals after the first that it lacks, so there is no cycle. But with small requests, each reply then waited for one more round of claims, and `HoldsUnderAnEqualLimitWhileLatencyVaries` was 0.4% short. |
| The same, only if nine such requests exceed the shortest interval (chosen) | Smaller ones cannot fill it. All 15 runs hold. |

That also cures the tiny tenants of [2254](2254-figures-of-0.8.0-on-one-machine.md), which reserve 2 and are limited to 5 units/s behind nine gateways: 3 of 10 seeds broke before, and none after. The run with 1,000 nodes was not repeated.

A gateway only lowers its claim, which the protocol always allows, so the model is unchanged.

## Test

`ReservationScenario.GatewaysWithLargeWritesDoNotHoldEachOthersClaims`.
