# A salvage used up its third source

**Found by** the independent check of 9c186ad's operator's tools, on real processes.

**Symptom.** Six of 11 nodes were lost as an expansion began, and drained. 7-11 of 245 groups never served again, so every listing,
tenant change and backup failed.

**Cause.** One survivor's slot had just moved, so it counted only as the earlier holder of that slot. The planner then gave it one of the
lost slots. A member represents no other slot, which left two sources.

**Fix.** `select_destination` skips an earlier holder while the group has only three sources with it. Skipping it always would have
blocked salvages that have four sources and no spare node.

**Open.** With exactly nine nodes left, my first test still failed: only that node can take the last slot. The group now waits
for a tenth node, and then recovers. A survivor whose slot moves to another disk of the same node never counts, since that node is a member.
Ending the merge with a drained member in place, or answering from a member's earlier tenure, would change
the rules that keep acknowledged writes. I tried neither.

**Test.** `SalvageTest.SixNodesThatAreLostAsTheMovesOfAnExpansionBeginAreSalvaged`. The open cases are `KnownIssueSalvageDuringMove.*`
and `KnownIssueEarlierHolder.*`.
