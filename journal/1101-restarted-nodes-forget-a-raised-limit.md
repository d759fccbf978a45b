# Restarted nodes forget a raised limit

Left open by [entry 961](961-raised-and-lowered-limits.md), which found it by reading the code.

`RaiseTracker` kept a raise only in memory. If the members of a quota group restarted within 10 s of it, a gateway that started then applied
the new limit to the whole window. The tenant passed the bound of a window that contains the raise, but not that of the new limit.

## Fix

A node stores the earlier limit with the table that raises it, and drops it after a window. After a restart, every limit above a stored one
counts as just raised. The tracker now starts from the stored table, so it also sees a raise that arrives while the node registers.

My first version stored every limit. That one more sync shifted the simulator's random draws, and the margin of seed 12 of `qos_campaign` from
-0.35 to -0.47. A cluster without raises now writes nothing more. A separate sync for each raise then moved the margin of the sold-out
scenario on disks of 8 ms from -0.013 to -0.025, so the limits are now in the table's batch.
Seed 21, which has a raise, left the list of expected failures by the same chance.

A node that was down during an old raise reports it as new, which cost a starting gateway a quarter of its quota in a test. So each reply
says whether the member has run for a window, and a gateway that hears such a member with a current table ignores the others' raises.

The cost is one stored value, written twice for each raise. If all members restart within a window of a raise, the quota of gateways that start
then grows for another 10 s, however long the outage was.

Tests: `RaiseRestartTest.*`, which replaces the expected failure, and `SettingDurabilityTest.NodesReportARaise*` fail without the stored value.
`QuotaClientTest.ARaiseThatCovers*` and
`NodesThatWereDown*` each fail without their part of the fix. I did not repeat it on real processes.

## Other open cases

- Seed 397 of `qos_campaign` broke `saved` in [entry 967](967-open-bugs-of-the-release-rules.md). It now keeps every promise that it
  exercises. I did not trace why, so its cause may remain, and no test shows it.
- `PauseStorm.TierqKeeps*` once gave 89.6% against 90%, and depends on its random draws. I did not trace it.
