# What no protocol can decide (J1, J6, J10, J11, J14, J19)

Each proof gives two runs in which the answering processes have equal state and inputs, and which need different answers. None has been checked independently yet. No code changed.

## J1: a restore without a later backup
Run A restores etcd and all volumes to time *t*, and no later backup or process takes part. In run B, the cluster loses power at *t*, and starts again. All state is equal.
In B, a public bucket must stay public, and its rules in effect. So they do in A (`KnownIssueRestoredBucket.*`). The abandonment by a leader of 0.7.0 is a case of J14's proof.

## J6: a recovery with five volumes of a copy
[2055](2055-what-no-import-or-restore-can-decide.md) proved it for an original that has not run since the copy (`KnownIssueCopiedMajority.*`). The rest of the listed bug does not occur once the original has stored a map epoch of its own:
the histories then conflict, and `tierq recover` refuses until the operator names one (`CopiedMajorityTest.*`, new). Every restart is such an epoch, and so is each advance of `min_write_epoch`.

In between lies an original that has run on without any epoch. Its four volumes have only epochs that the copy has too, and lack the copy's registrations, as snapshots do. In run B, they are snapshots that were taken later than the copy,
and the cluster itself was rolled back to the copy's time and ran on. The volumes are the same in both runs, and so is the command. Both then lose the four volumes' last writes, which a recovery could at most detect, with a write count in each registration. That was not built, and has no test.

## J10: stopped or slow clocks, and clones
Two promises meet: reads go on while the three members of a zone are down, and a group is salvaged from three survivors. No request waits for a controller.

In run A, a gateway and six members are frozen with their clocks, the other three are salvaged and take a write, and the seven resume cut off. In run B, nothing is frozen, and the other three and the controllers' link fail at that instant.
The seven have the same state and clocks in both. In B the next read must succeed, so it does in A, with the old value (`KnownIssueFrozenMembers.*`). To wait for a controller's word after the read's start would make every such read wait for one.

A clock that is slow by an unbounded factor is a frozen one, so only the margin of 5% is a choice. For clones of running machines, let the clones take the place of the originals on the controllers' side, with the same processes.
That side sees no event at all, and must take writes. The originals and their gateway see run B.

## J11: a rollback without evidence, with three or four members silent
[failures.md](../docs/developers/failures.md#a-rollback-without-evidence) proves it for at most two silent members, and the independent check found the rest to rest on the choice of five. It rests on a promise: reads go on with five members while a leader hears a majority of the slots.
Take that proof's run B, without the write and the rollback. The snapshots resume with seven members, and then the third and fourth fall silent. That is an ordinary outage, so the promise requires an answer, which is a value of B.

Giving that promise up would not help. A read before the third member fell silent has already returned the older value, by the first proof. And if three are silent from the start, tierq answers 503.

## J14: processes of 0.6.0
An upgrade has begun once one controller runs the new release. Let that one be a follower. Every gateway and node, and the leader, then run the released code of 0.6.0, which has both faults.
No message of a follower's reaches the data path, so no later release can change that run. The faults end with the last such process; `UnfinalizedLeaseTest.*` shows that the leases do not wait for the finalization.
That a mixed cluster could be safer than it is was not examined.

## J19: `healthy` beside damage that nothing has read
In run A, a sector decays at time *t*, and the device reports nothing. In run B it does not. Until that sector is read, all inputs are equal. In B the status must become `healthy`, so it is in A (`KnownIssueUnreadDamage.*`).
Reading everything for each status would not help either, because the damage can follow the read. The status shows the age of the oldest verification.
