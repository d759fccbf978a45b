# Draining five lost members did not restore service

**Found by** the independent check of 0.5.0's register, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| No slot ever moved, if two survivors were repair targets and had restarted. | The controller knew only that they did not vote, and took them for members without records. | Nodes report their restarted groups. The planner and the admission of stores count them as sources. |
| The drain had no effect for 15 minutes. | Five losses are a mass failure, which delayed `out` for drained nodes too. | A drained node that has been down for `out_timeout` is out, also in maintenance. |

Marking it out at once would turn each restart during a planned drain into a repair.

**Still open.** A group with fewer than three members left stops every listing. Its survivors may lack acknowledged writes, so serving from them needs the
operator's explicit consent, for which there is no command. Declaring disks empty cannot mean that: volumes that were declared by mistake can return.

**Tests.** `DrainedLossTest`. Both failed before.
