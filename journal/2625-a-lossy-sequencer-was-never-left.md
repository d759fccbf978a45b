# A lossy sequencer was never left (J32)

**Found by** the `realistic` campaign ([1700](1700-realistic-seeds-again.md)). All figures are from the simulator, on modeled disks.

While some nodes lost 90% of the feedback, one group's work at the disks grew from 0.4 s to 13 s (seed 100061), and a tenant got three times its share by weight (110049).

## Cause

Counting each second's releases by their path showed it. A gateway left a member after 500 ms without a reply, and returned after one answered probe. With a loss of 90%, the first is rare and the second takes half a second.
So the gateways were silent for half of the time, and one or two of them were always at another member. That member had no history, saw an empty congestion window, and released a whole cluster's capacity of spare work: 26-30 s of disk time per second, instead of 2.

A smaller cause remains: the sequencer withholds a silent gateway's share only after a lease, but the gateway stopped reporting its releases after 100 ms. In between, the share was granted twice.

## Options

| Change | Largest miss of a reservation in 100061, requests | Largest error of a weight in 110049, requests |
|---|---|---|
| Before | 46 | 494 |
| The gateway reports those releases too, and the sequencer charges them if it has granted the share (409d4a39). This was the first guess. | 57 | 566 |
| Also: a gateway leaves a member that loses three quarters of its reports, but only for one that answers eight probes in a row. It returns by the same rule. | 2.7 | 73 |
| Also: an unheard gateway keeps its part of the window (9c07e889, reverted) | 4.9 | 73 |
| The rule for leaving alone | 2.1 | 111 |
| The same, with a longer average, and half of 16 probes in place of eight in a row (chosen) | 2.6 | 148 |

Eight probes in a row were a regression, which `DoubleDipSize.*` showed: a reservation was 40% short. With half of all feedback lost, each gateway came to trust another member by chance, and stayed there for many seconds.
The gateways decide alone, so both rules must give the same answer at every gateway for a loss of 50%.

The charge was reverted too. In the sequencer's model, with one of four gateways silent for 380 of every 400 ms, it took a tenant only from 1.28 to 1.25 times its reservation. Why it does so little was not traced.

Slow replies do not count as lost, so a sequencer that lacks CPU time is not left. A member that answers no ping is left at once, as before. If every member is lossy, all gateways stay with the first.

**Cost:** a failover from a member that answers pings but no reports takes eight more round trips.

## What remains

The gateways need about a second to leave, and both seeds still break a promise by what happens in it. If all nodes lose most reports, the gateways alternate between grants and their shares, as before.

## Test

`LossySequencer.IsLeftUntilItAnswersReliably`.
