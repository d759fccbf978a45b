# The cases of an unnoticed rollback

Figures are from the simulator, except for those of ThreadSanitizer.

## The problem
Two known issues about rolled-back volumes had no test ([1710](1710-confirmation-and-replay.md)), and an independent reading found that their proofs covered less than their triggers.
We split both into cases, and wrote a test for each in `unnoticed_rollback_test.cpp`. All cases need every holder of a write to be rolled back or silent, with no write count that shows it.

| Case | Outcome |
|---|---|
| A delete's votes reach its thread after the rollback, and another thread reads. | **Fixed.** |
| The holders are replaced, return with confirmed records, and erase them. Neither row had named this. | **Fixed** for records since `tombstone_epoch` and the last recovery. |
| Three or more holders are silent from the start. | **No bug:** 503 for as long as the test reads, which is over 90 s. We had expected to need a fix. |
| An unconfirmed write, whose members start with the snapshots; an unconfirmed delete on late members | **No bug:** both are kept. The row was wider than the code. |
| No process that answers has evidence of the rollback. | **Proved** unavoidable, in [failures.md](../docs/developers/failures.md#a-rollback-without-evidence). |
| The evidence is in a reader's gateway, a gateway that dropped its write, a later snapshot, or a member with only a shard. | Open: `KnownIssueRollbackEvidence` |
| A holder or the writer's gateway returns after the group has resumed, and reads are stale until the merge or replay. | Open: the same |
| An outdated unconfirmed write on late members; a former member's record that is unconfirmed or older than `tombstone_epoch` | Open: `KnownIssueErasedRecord` |

A former member's record from before a recovery is open too, and has no test of its own. The tests stand in for 0.6.0 by clearing the confirmations.

## The late delete
A thread copies the others' writes when it sees three restarts. A write that is added later was missed. A PUT is checked against restarts before its reply, but a delete has no shards to check.

| Option | Verdict |
|---|---|
| Every lookup checks a counter of late writes | A cost on each read |
| The writer raises the other threads' read barriers | It races with their lowering, and needs an atomic in `MapClient`. |
| **The writer commits again before it replies** | The threads publish the boot epochs that they have seen. A healthy write loads one atomic. It also replaces the special replay of a write with old votes. |

`spec/replay_threads.pml` shows that the order matters: insert before the check, and publish before the copy.

## Holders that were replaced
With spare nodes, the two holders lose their slots `out_timeout` after the snapshots have resumed. On their return they erased the only current records, so a deleted object stayed readable for good.

| Option | Verdict |
|---|---|
| Never replace a member of a group that resumed without it | After every power loss with a dead node, repair would not start. |
| Import the whole volume at each return | Lookups for every record and shard, after every outage |
| **Look up a record before its erasure if seven members have restarted or joined since its epoch** | No lookup otherwise. With at most two faults the lookup always finds the record or a later one. |

The cost falls on moves within a few `write_timeout`s of a restart of the cluster: one lookup per recent record, beside the collector's one per shard. We did not measure it.
The first design committed only missing records. The member with a small object's copy can return second, so it also adds its location to a record that has no shard.

The campaign could not reach this case, because its late holders were all the other nodes, which left no spare. A seed with late holders now runs a second case that adds nodes.

| Build | Seeds of `--part volumes` | Failed |
|---|---|---|
| Without the handover | 600001-600100 | 3 |
| With it | 600001-600600 and 620001-621200 | 0 |

Seeds 610001-610008 of all parts passed too.

## Silent holders
The reading's counterexample was a protocol that answers 503 while three members are silent. The merge already does. It times out only with a read quorum after discounting two restarted members, and with at most two synced ones that takes seven sources.
`spec/rollback.pml` now asserts this, and catches `TIME_OUT_WITH_FIVE_SOURCES`.

## The proofs
The first proof removed only the write from its run B. A snapshot may lack much more, and a process that knows any of that could refuse to serve. The new one defines evidence by causality, and the known issue is its complement.
It takes its bound of 2 s from `reservation`. So a gateway that returns between 250 ms and 2 s is not covered, and has an expected failure.

The proof for unconfirmed records was wrong, and is deleted. It let the two members have the record in a run in which the other seven had seen nothing. But a commit follows the shards, so the seven had those, and a marker of their collection would tell the runs apart.

## Options for the open cases
None was built.

| Option | Why not |
|---|---|
| Readers remember the versions that they return. | A copy per read. A reader cannot tell which records are recent. |
| A gateway keeps one write per group for good, and answers 503 if it is gone. | It blocks a deliberate restore of the cluster ([1710](1710-confirmation-and-replay.md)), and protects only that gateway. |
| A gateway evicts nothing while no leader answers. | After a power loss, each thread would replay up to 16 MiB for every thread, with reads blocked. |
| A confirmed record that three restarted sources lack marks them as rolled back. | The merge copies the record and so destroys the evidence. It needs a durable mark, which is a new format. |
| Members merge with a returning holder before they vote again. | A pause of the group at every restart, and a holder that was only cut off changes no epoch. |
| Restarted members wait 2 s for gateways, not 250 ms. | Every cold start would use up the whole allowance of `reservation`. |
| A member keeps an outdated unconfirmed record unless a newer one supersedes it. | With only two faults, an interrupted PUT would replace a good object by one whose shards were collected. It needs markers of collected writes, aborts and deleted buckets, for as long as a member is absent. |
| A former member hands over overwrites from before `tombstone_epoch`. | Sound, but new keys would stay lost, and every move after any restart of the cluster would look up all records. `tierq node import` does it on request. |

## ThreadSanitizer
A gateway with 4 threads ran on real processes, with 15 files instrumented: the replay, the record writer, reader and lister, the map client, the pipeline and the event loop.
16 clients wrote, deleted and read back on other connections, through 10 restarts of 3, 5 or 9 nodes, in half of which the gateway was paused.

| Build | Result |
|---|---|
| This one | No report. 4,677 writes and deletes were read back correctly. |
| Without the lock on the other thread's writes | Reports in `copy_other_writes`, and a crash |

It was one run of each, and is not part of the test suite.

## The handover revived deleted objects
An independent check of the handover found a new wrong answer without any rollback. A node is replaced, objects are deleted, and their groups are lost and abandoned. When the node returned,
its records looked lost, because the abandoned group had no tombstones either: of 40 deleted keys on real processes, 6 returned their content and 27 got 503. The model had no abandonment, so it could not show this.

The map does not remember an abandonment, but one empties at least seven slots. The handover now skips a record if five members have joined since its epoch. With fewer, each read quorum has a member that kept its records.
Seven would be the exact figure, but an abandoned group can serve before all its dead members are replaced. The price is that a group which was rolled back and then mostly moved gets no handover. The 40 keys now stay deleted.
