# Two losses undid a conditional write that a joining member had fenced

**Found by** reading the code of [922](922-votes-of-a-joining-member.md) for its missing model, and shown in the simulator. 0.5.0 gave no such vote.

**How it showed.** An interrupted delete reached two members, which then stopped. Six voters and the joining member of a moving slot acknowledged a
conditional write. Two of the six lost their disks, and the first two returned. All 20 keys of the test were then deleted.

**Cause.** A merge abandons a record only if five sources lack it. Of a quorum of seven, five survive two losses, but a joining member is no source. With
four, and no member left to wait for, the merge took the record with the highest rank.

**Still open.** In that state, the moving slot should count as the fifth if a later conditional write is stored. An attempt at that, in
`GroupMerger::select_record`, passed the test, the model and the fault campaign. It changes the protocol, and has had no independent check.

**Tests.** `KnownIssueJoiningFence.*` is expected to fail, and `spec/joining_fence.pml` fails with two losses.
`JoiningFenceTest.MemberTakesNoFencedRecordFromACommitOrWhileCatchingUp` tests the fence itself, which matters only if the member catches up
before the conditional write is stored. The earlier test never let it.
