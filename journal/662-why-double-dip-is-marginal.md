# 662. Why the 40-node form of `double-dip` is marginal

[661](661-margins-of-the-gating-simulations.md) left the failures of `DoubleDipSize/40` untraced. With 28 values of the network's
jitter it failed 6 times. There are three causes, and **none is fixed**.

## Causes

**`reservation`: a stale spare tag.** A request whose feedback is lost inherits its tenant's latest tags at that disk.
[658](658-lost-feedback-inherited-an-old-deadline.md) made a reserved deadline run out, but a spare tag never does. In the traced run, a
gateway released a small tenant's read as reserved. Two of its six disks gave it a spare tag with a deadline of 1.52 s, at least
3.9 s old, and the read took 1.51 s. `KnownIssueLibrary.LostFeedbackInheritsNoExpiredSpareTag` shows it.

**`repair_floor`: the pacer's bound has no slack.** The worst window is the last whole one of the repair. In its last 3.5 s the
reported load was mostly 8-16%, while the share rose from 0.23 to 0.66. The target of 17.8% covers a rise of the share
to 1, but neither the delay of the reports nor the 1-3% of the I/O that restores nothing.
`KnownIssueRepairPacer.LastWindowOfARepairKeepsTheFloorInUsefulIo` shows it in a model, with 5% of such I/O.

**`weight`: errors around a change of the sequencer are not repaid within the window.** The tenant `reserved` completes about 820 units/s during the
repair, and only about 110 are spare, so 350 units in 30 s exceed the tolerance. These are its errors against `weighted`, as means of 12 runs:

| Seconds | Event | Error, units |
|---|---|---|
| 30-34 | A gateway is killed while all feedback is lost | -230 |
| 36-37 | The sequencer is heard again | +110, with a standard deviation of 90 |
| 74-76 | A node is killed and restarts | +95 |

The failing windows contain one sign without the other. The mechanisms are from reading the code, and were not confirmed: no gateway can
take over a dead one's share without a sequencer, and a new sequencer knows no tenant's debt. This cause has no test of its own.

## What was tried

- **Gain:** the pacer counts a shortfall below the floor itself three times.
- **Expiry:** a spare tag is dropped once the tenant has sent the disk nothing for as long as its deadline.
- **Exception:** only the first request after such an idle time is reserved.

| Of 28 runs | Fail | `reservation` | `weight` | `repair_floor` | Its margin: least, median |
|---|---|---|---|---|---|
| Unchanged | 6 | 2 | 4 | 1 | -0.3%, 3.5% |
| Expiry | 11 | 0 | 11 | 0 | 0.1%, 2.6% |
| Expiry and gain | 6 | 0 | 6 | 0 | 1.7%, 7.2% |
| Exception and gain | 9 | 1 | 8 | 0 | 1.3%, 8.4% |

The gain alone failed 4 of 12 runs. The gain and the expiry each seem to remove their own failure, but no variant fails less often, and `weight` may be
worse with them. So none was kept, and the other simulations were not run with them. `weight` has to be fixed first.
