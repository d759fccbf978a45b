# Claims on short intervals: built and reverted

Built in 9bbb2a30, modeled in cb5a60f0 (`spec/intervals.pml`), and reverted in 88972d65 together with [credit](1570-credit-for-unused-reservation.md).
The scenario tests never ran with only one of the two, so which caused their failures is unknown. Figures are from the simulator.

**Problem.** A tenant can complete a window's quota at once, and so passes a limit that is lowered afterwards ([1260](1260-three-bugs-of-the-claims-stay-open.md)).

**Design.** The members sum the claims for each of their 20 interval lengths *d*, and each sum must fit *L* × (*d* + 0.5 s) + *B*.

That also bounds what a lost claim can have covered, which escapes the argument of entry 1260. A restarted member trusts stored claims only if all nine members answer.
Otherwise it tells the gateways when every earlier lease has ended, and they resume 1 s later at *L*, without a burst. Both parts start at finalization,
because the headroom of a gateway of 0.6.0 would fill the short intervals.

**Gain.** Both `KnownIssueQuotaClient` cases kept the limit. After a restart with six stores, a limited tenant waited 3.4 s instead of 13 s.
The model holds in 168,635 states, and both planted bugs are found.

**Cost.** A tenant can no longer spend idle seconds of its limit at once. Six tests that assume that, or no service after lost claims, passed unchanged only before finalization.
A restart with one or two members down now waits too. Headroom in the shortest interval is smaller, so gateways may write more claims; I did not measure that.
