# Absent members did not hold back a returning volume

**Found by** the independent check of 0.6.0's tools for operators, on real processes.

**Symptom.** An old volume that returns lacks what was written to its replacement, so [at most two return at a time](591-old-volumes-return-two-at-a-time.md).
That failed in two ways, and 11 to 60 acknowledged objects got 503 until the replacements were declared and put back:

1. Two volumes had returned and two waited. After one to three restarts of the leader, those were admitted too.
2. Two volumes returned while two other nodes were down. This case is **open**.

**Cause.** The check counted only the slots that it knew to be incomplete. Only a node's report says that its storage has returned, and a new leader has
no reports. A member that is down has no incomplete slot until it goes out.

**Fix.** An incomplete slot counts as returned if its node is up and has not reported to this leader, which soon ends either way. Nodes that wait for their own admission are
excepted, or four volumes that return together would wait for each other.

**What failed.** The first version counted every member that was down or had not reported, if the group might have newer writes, and it passed both cases. The
independent check of that fix then kept a whole cluster down: after a full outage, one node stayed dead and two were declared empty by mistake. Their old volumes
waited although nothing had been written, and all objects got 503. By reading, a restarted member reports its start as its last commit, so newer writes always seem
possible, and the group cannot catch up without the waiting nodes. Seven volumes that returned at once got stuck too, in 7 of 7 runs. That was worse than the second
case, so I undid that part. It needs a durable epoch of each member's last commit.

The second version still counted an incomplete slot whose node was down without a report, since the volumes that have returned may be down when the leader changes.
The next check kept the cluster down with two dead replacements, which never report. So that belongs to the open case too. It needs the return in the map, which was not built.

**Tests.** `StoreAdmissionTest.ThirdVolumeWaitsAcrossChangesOfLeader` fails without the fix, and one `.VolumesReturnAfterAFullStop*` with each earlier version.
`KnownIssueAdmission.*WhileTwoOtherMembersAreDown` show the open case.
