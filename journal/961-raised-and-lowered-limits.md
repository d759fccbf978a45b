# Raised and lowered limits

**A gateway that starts after a raise** applied the new limit to the whole window, as [420](420-limit-through-changes-and-stalls.md) had found by reading. Without
pacing, a test completed 15,560 units where 14,700 were allowed. Each node now remembers the raises in its tenant table for one window, and
a gateway asks for them before its first claim. Nodes that restart after the raise do not know it. Test:
`QuotaClientTest.GatewaysThatStartAfterARaise*`.

**Seed 21 of `qos_campaign`** passed a limit by 0.6 of 6,770 units, in a window that ended 24 ms after a raise. The checker was wrong. It
counted the raise from its acknowledgment at 11.076 s, but the command was sent at 11.059 s, and a change applies before it is acknowledged.
The record now has both times. Test: `LimitTest.HigherLimitAppliesFromTheSending*`.

## Still open

**A burst before a lowering.** In seed 30451 a tenant completed 44.0 units, and the window allowed 43.7. All of them came before the change,
within the old quota of 60.5. A limit lets a tenant complete a window's quota at once, so no gateway can keep a later, lower bound on the
same window. Windows that start after the change keep the new limit. Test: `KnownIssueQuotaClient.ALoweredLimit*`.

**Three rolled-back members.** If a claim is on five members, three return without it and two stay down, the seven cannot tell that from the
loss of two nodes, which must not stop limited tenants. Test: `KnownIssueQuotaClient.TheLimitHolds*`.
