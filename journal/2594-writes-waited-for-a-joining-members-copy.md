# Writes waited for a joining member's copy

Three known issues of 0.7.0, which [1761](1761-zones-and-temporary-members.md) and [2000](2000-three-losses-revived-an-interrupted-write.md) had left open.

| Row | Found by | How it showed | Cause |
|---|---|---|---|
| J21 | The benchmark of a zone's loss | Writes waited 8-14 s with a million records, and an estimated tens of minutes at the full size. | Six members were left, and the seventh voted only after its copy. |
| F2 | The campaign's part `zones` | A group stayed unavailable if two members restarted together before that vote. | Both might have been rolled back, and the other four were no read quorum. |
| `KnownIssueInterruptedWrite` | A review of the rules for abandoned records | One key with two interrupted writes stopped the writes of its group. | The joining member could not decide that key, and so never voted. |

## The fix
**Every joining member may give the seventh vote**, as that of a move [already did](922-votes-of-a-joining-member.md). At most two members that have caught up lack such a record, which is all that the merges, the salvage and the rule for abandoned records rely on.

1761 had rejected this, because two more losses then leave four members that can answer, and the joining one could not catch up from four. So the second part was needed: **a merge can do without a read quorum.**
The read quorum had two jobs there:

| Job | What does it now |
|---|---|
| To include a holder of every record that a read has returned | A read now needs a record that seven members have had, so any three that have caught up include one. |
| To leave no five members that still serve an earlier group epoch | Six sources still do that, whether or not some were rolled back. With four that have caught up, the member waits 5.5 s from when the silent ones are down, so that one of the other five has no lease. |

Both parts start at the finalization, because a gateway of 0.7.0 may return a record that only five members have.

| Option | Verdict |
|---|---|
| Count joining members among the five that refuse the earlier epoch | My first design. They are no members of that epoch. `SHORT_MERGE_IGNORES_LEASES` in `spec/read_quorum.pml` shows the stale read. |
| Go on from any five sources with three that have caught up, and from four beside any number of silent members | Built first. The models and 990 runs of the campaign passed, but `QuorumTest.StaleNodeCatchesUpBeforeItVotes` and `RecoveryTest.MergeWaitsForMembersThatAreDownButNotOut` read a deleted value. They plant a record that needs no confirmation, as a gateway of 0.6.0 wrote it. No writer of a finalized cluster does, but these bugs do not need those states, so the rules now leave them alone. |
| Allow a restarted member among four sources | It may have a deleted record, and three others cannot prove that (`RESTARTED_AMONG_FOUR` in `spec/catch_up.pml`). |
| The last vote only for temporary members | Not built. Writes would stop again when the zone goes out before the copy has ended, and a third failed disk would still stop them. |
| Let a member abstain on single keys | Not built. Every lookup and listing would have to check a list, and the last vote already keeps the group writable. |

## What the independent check of this change found
| Case | How it showed | Cause | Fix |
|---|---|---|---|
| A wrong answer, new with this change | The six other holders of a write were rolled back unnoticed, and the zone returned. The joining holder answered, but 30 of 30 keys read old values. | A merge took no record from a joining member. I had checked only the guarantee for two rollbacks, and no model had a joining holder beside more. A move had the same hole since 922. | A joining member stores a marker with its vote. A merge without three synced sources takes the records of such members. |
| An outage, from the narrowed rule | After writes during the copy, two more members returned empty, or one restarted. No read succeeded, although two dead members would not have prevented it. | The rule for four sources needed three silent members, and the temporary one was not silent. | A joining member counts for the node that is down in its place, and one that has voted suffices. |

Asking every joining member would have been simpler. But its digest differs until its copy ends, so each power loss during a repair would have made all members scan again. With the marker, only a group that has relied on such a vote does.
`UnfinishedCopyTest.NoReadIsOld*` and `*HaveLostTheirRecords` show the two cases.

## Result
`zone_outage.py` with 500,000 records, on 15 real processes that shared three cores of an overloaded machine. The three runs of each version followed each other.

| Version | First and last of 64 PUTs succeed after | Whole after the zone's restart |
|---|---|---|
| Before (d8f497d1) | 7.6-9.2, 8.3-10.3, 8.4-12.4 s | 4.2, 7.1, 11.4 s |
| After | 5.6-6.6, 5.6-7.5, 5.7-8.1 s | 5.7, 8.5, 11.9 s |

The return took 0.5-1.5 s longer. That is not traced; the restart now comes while the temporary members may still be copying.

## Cost and limits
- A write that is acknowledged during the copy is safe on four members after two more losses, but its group serves no read until the copy has ended. Before, the write would have waited, and the group would not have served again without the operator.
- The five members of the known issue on stopped clocks need no longer be declared lost for a stale read. It suffices that they are down, and that one has been replaced.
- With four members down, writes still wait for one copy. A member that cannot decide a key stays joining until a silent one returns or goes out.
- Such a commit takes one more round trip in each of its two rounds.

## Tests
`UnfinishedCopyTest.*`, `ZoneTest.Two*MayRestartTogetherBeforeTheTemporaryOneVotes` and `InterruptedWriteTest.TwoOfOneKeyDoNotStopTheWritesOfOtherKeys`. The part `zones` no longer waives its required write, and has a further run in which
no merge succeeds for some seconds, and two more nodes then stop. `spec/temporary_member.pml` has both rules.
