# A limit across its changes

All figures are from the simulator.

**Problem.** A tenant passed its limit after a lowering, and after three rolled-back members ([1260](1260-three-bugs-of-the-claims-stay-open.md)).
[Claims on short intervals](1571-claims-on-short-intervals.md) fixed both, but were reverted: after limits of 200, 1,000 and then 100 units/s, a tenant completed 3 requests in a second.

**Cause.** That was not the credit, with which they were reverted. A lowering kept each past completion's fraction of the window, but forgot the recent raise.
By that arithmetic, over half of the window lay in its last 2 s, where a constant limit allows a quarter, so the tenant waited for it to age.

| Option | Result |
|---|---|
| Scale the completions once more at a lowering | Not built. On paper it can pass the bound by 1 s of the new limit, and two raises in a row would still stall. |
| Keep each raise of the last 10 s, and scale them with the completions (chosen) | `LimitsApplyWithinASecond` passes unchanged. |

**A further bug.** The new `TwoChangesTest` checks every window against the limit's integral, for five pairs of changes. With 1,000, 200 and then 3,000 units/s, a window
held 23,570 of 23,560. The lowering had scaled the old burst down, and the raise granted a new one. The allowance now stays at its lowered amount for one window.

**Cost.** That of entry 1571. A restart of the cluster with one or two members of a group down now makes limited tenants wait 3.4 s.

**What remains.** Before the finalization the claims are those of 0.6.0, with both bugs. On paper, a tenant that is a full second ahead can still pass the
checker's bound if a gateway learns of a lowering after its acknowledgment, by at most that delay times the old limit. No test shows it.
