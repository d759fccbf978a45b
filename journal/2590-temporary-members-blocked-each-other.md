# Temporary members blocked each other, or were never appointed

**Found by** the independent check of the storage protocol of 0.7.0, on real processes. All three causes were in the planner, and each reused a count or a filter that was made for ordinary moves.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| core-5 | After outages of two zones in a row, all nodes were up, and 130-143 of 200 groups lacked a shard for good. | A slot returns only to a disk with fewer than `max_moves_per_disk` incoming slots. That count included the disk's own temporary slots, which never become complete. The disks of the two zones waited for each other. | A temporary slot counts as neither incoming nor outgoing, so it also blocks no drain. It still counts where the planner spreads new slots. |
| core-6 | Eight nodes were left after a zone's loss, and every PUT got 503. | The nodes outside the groups were drained, and only a repair fell back to those. | Both use `use_last_resort_destinations`. |
| core-7 | The same, after the loss of three members that were still rebuilding. | A member that was down and had a migration source counted as joining, and two joining members forbid a replacement. | Only members that are up count. |

**The same mistake elsewhere.** The check had a lead without a run: a returned member that waited for its slot could get another slot of that group, so that its own was rebuilt. The test of core-5 covers it, because it requires the first placement
at the end. Such a node is now the last choice within its failure domain.

| Option for core-7 | Verdict |
|---|---|
| Ask the last report whether the member had caught up | Not enough. A new leader has no report of a node that is down, and the lost zone may have held the leader. |
| Count only members that are up | Chosen. The safety of a replacement rests on the five others that have caught up, and `spec/temporary_member.pml` assumes no more. The limit of two only keeps spare sources. For those, the planner first replaces a member that is not known to have caught up. |

**Cost.** Three members can now be joining at once, if two of them were down during the appointment. A drained node has slots again for the time of an outage, and cannot be removed meanwhile.

**Tests.** `TemporaryMemberTest.*`, which all failed before, and three tests on real processes in `test_failure_domains.py`.
