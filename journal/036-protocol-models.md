# Model checking the storage protocol

## Problem

The protocol was reasoned, not verified. Its risky parts are interleavings that a random fault campaign rarely draws: a
sync that straddles an epoch change, or a merge that straddles the advance of `tombstone_epoch`.

`spec/register.pml` models writes, reads, catch-up and reconfiguration. `spec/collection.pml` models the collection of
tombstones. `make check-models` runs the configurations that their headers list. All figures are from spin 6.5.2,
exhaustive search, on a busy 32-core machine.

## What the models found

The register protocol holds as designed, given one rule that the first description left implicit: a member checks the
group epoch again after its sync. Otherwise a restarted member can merge from a disk that lacks a staged commit, which
then gets its vote (`SKIP_EPOCH_CHECK_AFTER_SYNC`).

Collection needs four rules that the first description lacked. The first node implementation had only the first.

| Rule | Without it | Planted bug |
|---|---|---|
| A member without a record refuses the write-back of a live record from before `tombstone_epoch`. | A paused reader revives a deleted key. | `STORE_OLD_WRITE_BACK` |
| A merge uses the `tombstone_epoch` that it knew before it asked its sources. | "5 sources lack it" is judged from replies that predate their sweeps, so members erase a live record. | `READ_TOMBSTONE_EPOCH_LATE` |
| A node's sweep report does not cover a group that it joined later. | The joiner keeps the old live record after the others have collected the tombstone, and merges spread it again. | `KEEP_REPORT_AFTER_JOIN` |
| A member runs one merge of a group at a time. | One merge collects the tombstone, and the other then stores the live record from an old reply. | `CONCURRENT_MERGES` |

Nobody had thought of the second: the model was written to match the code, was expected to hold, and failed in 22
steps without any fault. The third is invisible with 3 members, where a joiner's quorum is all other members. It was
derived by hand and then confirmed with 5 members from a chosen start state. Small quorums hide real bugs.

## Keeping the state space small

The first register model had a reader and writers as concurrent processes. None of its four configurations finished in
150 s. Two reductions, applied together with dropping spin's state compression, brought 3 members and 3 faults to 4.5
million states in 18 s:

- A linearizability violation involves two operations, one after the other. So one sequential client suffices, if any
  version may also reach any member at any time.
- Members are numbered in the order of their first fault.

Letting members store commits while they catch up, as the nodes do, raised that to 38 million. So the larger
configurations are run by hand:

| Model | Flags | States | Time | In CI |
|---|---|---|---|---|
| register | `MEMBERS=3 FAULTS=1 SPARES=1 VERSIONS=2` | 1.7 M | 8 s | yes |
| register | `MEMBERS=3 FAULTS=2 SPARES=1` | 4.3 M | 14 s | yes |
| register | `MEMBERS=5 FAULTS=1` | 9.1 M | 43 s | yes |
| register | `MEMBERS=3 FAULTS=2 SPARES=2` | 5.4 M | 19 s | |
| register | `MEMBERS=5 FAULTS=1 SPARES=1` | 14.5 M | 77 s | |
| register | `MEMBERS=3 FAULTS=3` | 37.8 M | 144 s | |
| collection | `MEMBERS=3 FAULTS=1` | 1.3 M | 6 s | yes |
| collection | `MEMBERS=5 FAULTS=0 START_WITH_JOINER` | 0.1 M | 4 s | yes |
| collection | `MEMBERS=3 FAULTS=2` | 14.8 M | 41 s | |

All hold. A planted bug proves nothing while the unmodified model fails too: `KEEP_REPORT_AFTER_JOIN` was "caught" with
3 members only through the second flaw above.

## Not covered

Shards and their collection, listing, paging within a merge, liveness beyond two reachability checks, interleavings with two simultaneous
rollbacks (that needs 9 members; `spec/catch_up.pml` covers the counting), and a disk that is restored to a copy newer than its current state.
