# Writes failed with two faulty nodes while a slot's new holder was joining

**Found by** the independent check of 0.5.0's register, on real processes. [724](724-votes-during-a-move.md) had only shortened it.

**How it showed.** PUTs, deletes and conditional writes got 503 for as long as the new holder copied the records or could not reach the other members.

**Cause.** The group had eight votes, and commits and fences need seven.

**Fix.** A joining member already stored every commit, and only withheld its vote. It now gives [the last one](../docs/developers/protocol.md#votes-of-a-joining-member).

| Option | Why it lost |
|---|---|
| Let it vote on every commit | It would have to remember all its votes, to tell them from copies of abandoned records. With six other holders, no record is abandoned. |
| Commit on six of eight | Three survivors might all lack an acknowledged write. |
| Copy the records before the slot moves | It changes the map and the stored keys, and 0.5.0 could not run beside it. |
| Let the replacement of an emptied disk vote too | The earlier volume may return in its place. That slot's loss is a fault of its own. |

My first version asked the earlier holder for every fence, and could not finish an interrupted PUT that only the moving slot reported. The last test below showed that.

**Cost.** In that state, each commit waits up to 40 ms longer. A merge that needs an earlier holder usually compares all pages.

**Tests.** `JoiningMemberTest.WritesContinue...`, which was an expected failure, `ConditionalWritesContinue...`, `ItsVoteSurvivesASalvage...` and
`InterruptedWriteTest.LateCommitUndoesNoConditionalWriteThatAJoiningMemberHasFenced`. `spec/register.pml` has the last vote, and catches
`LAST_VOTE_KEEPS_MERGE`. No model covers the fence of a joining member.
