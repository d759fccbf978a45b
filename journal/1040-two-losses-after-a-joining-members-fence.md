# Two losses undid a conditional write that a joining member had fenced

**Found by** reading the code of [922](922-votes-of-a-joining-member.md) for its missing model, and shown in the simulator. No release has the bug.

**How it showed.** An interrupted delete reached two members, which then stopped. Six voters and the joining member of a moving slot acknowledged a
conditional write. Two of the six lost their disks, and the first two returned. All 20 keys of the test were then deleted.

**Cause.** A merge abandons a record only if five sources lack it. Of a quorum of seven, five survive two losses, but a joining member is no source. With
four, and no member left to wait for, the merge took the record with the highest rank.

**Fix.** In that state the moving slot counts as the fifth, if a later conditional write is stored. An acknowledged record is lacking on four members only
after two rollbacks, which with the two losses are four faults.

| Option | Why it lost |
|---|---|
| Ask the earlier holder | It may be down, or hold the interrupted write from before the move. |
| Count the slot without two losses | With several moves and two rollbacks, it would drop an acknowledged write. |

**Tests.** `JoiningFenceTest.ConditionalWriteSurvivesTheLossOfTwoOtherVoters` failed before. `spec/joining_fence.pml` catches the old rule as
`IGNORE_JOINING_VOTE`. `MemberTakesNoFencedRecordFromACommitOrWhileCatchingUp` tests the fence itself, which matters only if the member catches up
before the conditional write is stored. The earlier test never let it.
