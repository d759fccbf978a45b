# Conditional writes without slowing plain ones

## Problem
Delta Lake's first commit and OpenTofu's lock file got 501. A copy of a key onto itself, which clients use to change
metadata, is a read and a write, and brought old bytes back when a PUT came between them. DeleteBucket had to delete its
key and restore it. All three need compare-and-swap, on registers whose plain writes have no ballot and must not get one.

## Options
Only the last was built. The others were rejected on paper or in the model.

| Option | Result |
|---|---|
| CASPaxos for every write | A second synced round for each plain PUT. |
| A fresh version, which members accept only on top of the base | A plain write between the base and that version is lost, or must retry under a new version although a read may have seen it. The model's `RANK_BY_VERSION` fails in 33 states. |
| The base's version plus one | The version also names the shards and dates the write for collection. Competing writes would share shards, and an old base would make the write look abandoned. |
| The condition's state in a second key that reads consult | Every GET and listing pays. |
| A position `(base, step)` beside the version, as in Gryff's carstamps | Chosen. No plain write can come between base and successor, so consensus is needed only among conditional writes. |

Promises in the members' records would have changed catching up, rollback and merging. But a key already keeps its highest
record, and two such registers suffice for Paxos. The promise and the proposal are therefore tombstones under two more
keys, and nodes know nothing of consensus. By count, an uncontended conditional write makes 5 lookups and 3 commits where
a plain one makes 1 and 1, and S3 adds a lookup for the ETag. Plain requests send the same messages as before, with one
more byte per record, and store the same bytes.

## What the position broke
| Assumption | Why it fails | Now |
|---|---|---|
| Shards below the current version are garbage | A plain write in flight can be below a conditional write's version and still outrank it | Only shards below the base; conditional writes name exactly what they replace |
| Whatever ranks below a tombstone is from no later epoch | A conditional write of a later epoch can rank below a delete that it did not see, and return after the tombstone is erased | Tombstones are erased one fence later. This is the cost to plain traffic: they stay for about two more `write_timeout`s. |
| No record is the lowest record | Members erase a tombstone at different times, and those that have it would ignore the write | A write on no record starts at `tombstone_epoch` |

The last two were found by reasoning and are planted bugs of `spec/conditional_write.pml`, which catches both. It holds for
2 writers with 2 ballots, 3 with 1, and 1 with collection and rollbacks, each beside a plain write or delete (up to 1.3
million states).

A preempted writer may have been committed by another. Answering 503 would make a client's retry see 412 for its own
write, so the proposal carries the recent bases. In the simulator, nine writers on three gateways make 100 increments of one
counter, and every attempt learns its outcome.

The fault campaign (simulator, 9 to 15 nodes) races conditional and plain writes. Its checker counts each chain of
conditional writes as one value, so the register's checker also sees a write that came between. 300 of the seeds 100 to 399
pass. Without the last read of the promise, each of the seeds 1 to 12 fails.

## Weak points
A plain write that overwrites a preempted conditional one leaves its outcome unknown. A proposal whose writer crashed blocks
further conditional writes of its key while its shards are unreachable, or, after `write_timeout`, while a member is silent.
Plain writes go on.
