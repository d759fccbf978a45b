# A repair among 600 nodes overloads the machine

**Found by** the measurement of what the fixes cost, 28ccf17 against 7868831; [performance.md](../docs/performance.md) has the runs.

**Symptom.** In `node-loss-600.toml` the p99 before the fault is unchanged, at 0.5 s. During the repair it is 4-5 s instead of 0.8 s,
20-25 requests fail instead of 0-1, and a third of the tenants are short. The nodes take 24% more CPU time, the gateways none, and
there are 40 more packets per request, although the gateways make only one more call.

**Cause.** Not traced. Those figures point to traffic between the nodes. One guess is a feedback loop: confirmations that are over 2 s late make
each member look the record up ([576](576-returned-value-undone-by-salvage.md)). Another is the merges after a change of the map.

**What went wrong.** [690](690-cost-of-the-safety-fixes.md) measured only 18 nodes, and said so. 600 were first measured too late for a fix.

**Open.** No fix was tried, and only the scenario shows it.
