# Absent members did not hold back a returning volume

**Found by** the independent check of 0.6.0's tools for operators, on real processes.

**Symptom.** An old volume that returns lacks what was written to its replacement, so [at most two return at a time](591-old-volumes-return-two-at-a-time.md).
That failed in two ways, and 11 to 60 acknowledged objects got 503 until the replacements were declared and put back:

1. Two volumes had returned and two waited. After one to three restarts of the leader, those were admitted too.
2. Two volumes returned while two other nodes were down.

**Cause.** The check counted only the slots that it knew to be incomplete. Only a node's report says that its storage has returned, and a new leader has
no reports. A member that is down has no incomplete slot until it goes out.

**Fix.** A member also counts if it is down or has not reported to this leader, unless it waits for its own admission. Such members hold back an older copy
always, and an earlier volume if the group may have newer writes or a report is still due.

| Rejected, by reading | Why |
|---|---|
| Every member without a report counts | Four volumes that return together would wait for each other. |
| Only members that are up count | The two volumes that have returned may be down when the leader changes. |
| Absent members count in the test of whether a repair needs the volume | That test relaxes the rule for all groups, so it would admit more than before. |

**Cost.** With two members of a group down for good and no node to take their slots, a volume that returns waits for `returning-disk`.

**Open,** by reading. A member that has stopped counts only once the leader lists it as down.

**Tests.** `StoreAdmissionTest.ThirdVolumeWaitsAcrossChangesOfLeader`, `.VolumesWaitWhileTwoOtherMembersAreDown` and
`OlderCopyTest.CopyWaitsWhileTwoOtherMembersAreDown` fail without the fix. `.VolumesReturnWhileTwoOtherMembersAreDownIfNothingWasWritten` guards against
a needless wait. On real processes, every object stayed readable in both cases, in one run each.
