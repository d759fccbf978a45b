# Detecting and recovering a rollback of the controllers' state

## Problem

In version 0.3.0 etcd held the only copy of the map and the tenants, and nothing checked it. On real processes, after the
restoration of a snapshot, a new tenant got a used id and read its objects; 44 of 100 objects were unreadable if the cluster had
grown from 9 to 18 nodes; and running gateways ignored a key rotation whose version they already had. Without etcd's data,
`cluster up` waited silently.

## Detection

| Option | Outcome |
|---|---|
| Compare version numbers | The restored controllers go on counting, and overtake. `spec/recovery.pml` (`COMPARE_EPOCHS_ONLY`) and a test show it. |
| A hash chain over the versions | Checking a node that was down for long needs one hash per epoch. |
| A random id per leader's term, as Raft's terms | Chosen. 16 bytes per election, inside the feed, so every path that carries a map checks it. |
| Random tenant ids | Makes one symptom improbable, and detects nothing. Instead nodes report the highest tenant id in their index. |

A reader that is ahead proves nothing to a deposed leader, so the leader renews its lease first. The finding goes into the
log, so that it outlives the leader and stops the processes that saw nothing. A node stops by restarting its logic within the
process: a check in every service that serves or erases would have to be remembered in each new one.

At first, versions from before the first term id conflicted with nothing. A trial with real stores of version 0.3.0 refuted
that: nodes served for a moment under an old snapshot, the right snapshot was restored next, and their diverged maps passed
for its ancestors, so `cluster up` never finished. The terms of that version now count as one with the id 0.

## What nodes store

Every node keeps the whole map and tenant table, as a snapshot and the updates after it. That costs one synced write per epoch, one
more long poll, and at most twice the snapshot: by calculation 3.6 MB of map at 1,000 nodes. Keeping them on a few nodes would
save that, but needs a second rule for the nodes that have only a position. Rebuilding the map from records and shard
catalogs would also cover stores of version 0.3.0, but must guess among ended tenures and substitutes; it was not built.

Without the tenants' keys on the nodes, a recovery would give every customer new ones. They are sealed with a key from the
cluster secret, which could read them from a controller anyway.

A first version appended updates up to 64 KiB before a snapshot. The test that an hour of overwrites does not grow the
store caught its 115 bytes per epoch and node.

## Selection

| Rule | Outcome in the model (3 members, 4 changes, 385,536 states) |
|---|---|
| The highest epoch | Picks the restored history once that has overtaken |
| The most agreeing nodes, once a majority has answered | My first version, which passed all directed tests and 100 campaign seeds. With one node on each history and the third missing, either may be the one in use. |
| The same, once a majority agrees or all have answered | Holds |

The recovered versions skip a million. Missing nodes and running gateways then need no special case: to them it is a snapshot.

## A cost that I had not foreseen

Stopping on a refusal makes one controller with a wrong `key_prefix` dangerous: it leads a cluster of its own, and
refuses every node that asks. Searches now prefer the own cluster. The test for that also showed that followers had always taken
such a controller's "I lead" as their own leader's, and never held an election.

## Results

Real processes, 18 nodes with 2 disks, 3 etcd members, 100 objects, one run each:

| Case | `cluster up` or the command fails after | `recover` takes | Readable |
|---|---|---|---|
| Snapshot at 9 nodes, a tenant added, growth, `etcdctl snapshot restore` | 1.3 s | 1.0 s | 100 |
| Restored under running processes, then `rotate-keys` | 2.0 s | under 0.1 s | 100; both old keys are refused after the next rotation |
| etcd's data deleted, no backup | 1.7 s | 1.1 s | 100 |

The fault campaign found one more fault: 75 ms after a restoration, the old leader answered that nothing needed recovery.
It now commits an empty entry before it says so.
