# Suspended and frozen gateways

## Problem
A gateway relies on having seen a bucket for 250 ms, and DeleteBucket waits that long. `CLOCK_MONOTONIC` does not count a suspend, so a resumed gateway acknowledged a PUT to a bucket
that had been deleted meanwhile. A hypervisor can stop `CLOCK_BOOTTIME` too.

## Options
| Design | Result |
|---|---|
| `CLOCK_BOOTTIME` alone | Ends the error after a suspend, but not with a frozen clock. It is part of the chosen design. |
| Look the bucket up after every commit | Needs no clock. One more round trip and five more messages for every PUT. Not built. |
| Compare with the wall clock | A frozen machine's wall clock is corrected only some time after it resumes. Not built. |
| Replies carry the node's monotonic clock (chosen) | No further message. The check after the commit sees the clocks of seven voters. |

`ClockMonitor` keeps a lower bound of each node's offset. A delayed reply can only lower a sample, so delay never looks like a stall once one fast reply has been seen.
A delayed vote can hide a stall, but the record was then durable within the lease, which is all that DeleteBucket needs.

On real processes, with a preloaded library that stops one gateway's clocks during a pause of 5 s, 0.6.0 acknowledged 5 of 5 such PUTs. This design acknowledged 0 of 5 with `CLOCK_MONOTONIC` stopped,
and 0 of 5 with `CLOCK_BOOTTIME` stopped too. `FrozenGatewayTest` has the second case, and fails without the comparison.

## Wrong guesses
- **The first reply of a node counted as a stall everywhere.** For a bucket's lease it must: in a large cluster, a resumed gateway may write to nine nodes that it has never asked.
  But the check before an acknowledgement used the same flag. A new gateway therefore probed the holders of its first writes, and 20 tests of interrupted writes failed, since one to three
  of their 20 commits had not started within 30 ms. That check needs no such rule, because at least three of the seven voters have answered the write's lookup. The two results are now distinct.
- **Each reply was compared with the previous one only.** Stalls below the tolerance of 10 ms could then add up without limit. The monitor now sums them, and forgets the sum at the rate of the allowed drift.
