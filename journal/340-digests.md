# Merging by digests

## Problem
A merge fetched every record of a group from every member, at each restart, sweep, notice of a missed commit and refill
of the missing list. With a million objects on 12 nodes, one node's idle sweep moved 927 MB in 28 CPU-seconds. The target
has 400 times as many records per node. Entry 343 has all measurements.

## Options
Only the last was built. The others lost on paper.

| Option | Why not |
|---|---|
| A Merkle tree over hash buckets | Records are stored in key order, so fetching a bucket needs a second index: one more put per commit on nine members. Uniform writes also touch most buckets. |
| Digests of key ranges | The members must agree on boundaries, and a split scans its range inside a commit. |
| An invertible Bloom filter | It yields hashes, and nothing maps a hash to its key. |
| A durable log of changes | Catching up would be only as safe as the log's continuity across old disks, salvage and resumed tenures. |
| One digest per tenure, and hints in memory | Chosen |

## Design
The digest is the sum of a 64-bit hash of key and version. It shares the put of the usage counters, and their one-time count
for older stores, so a commit has no further operation. A sum lets a member leave any keys out. If a source's digest without
the keys K equals the member's own, the two agree outside K, and merging K is a full merge. The rules for sources and deleted
keys therefore apply unchanged, and the lists of recently changed keys, from which K comes, can be lost or wrong at no risk.
K grows fourfold per round, from 4 keys.

The digest includes staged records. A digest of durable ones would disagree with reads between a sync and its callback, and
members would differ for as long as their syncs do. Only durable records are sent, and a member awaits its own writes before it
votes.

Without a match, the members compare digests of pages and send those that differ. That still scans the group, as 0.3.0 always did. It
happens for an old disk, after about 500 missed keys in one group, and for a commit that was cut short when all members stopped.

## Tombstones
Members used to erase tombstones in their own sweeps, up to ten minutes apart, so digests would have differed in every group with
deletes. Now each purges from a queue ordered by epoch when the fence moves. A new process derives no fence for two sweeps, so it
adopts another member's, provided that its map is as new. A digest per epoch would need no simultaneous purge, but up to 60 entries
in every commit's put.

## Checks
`collection.pml` gained the purge outside a merge, in any state, and a joining member's copy from one source. It holds with 1,351,217
states, and catches a purge during a merge and a vote after the copy. `PlantedBug.ignore_record_digest` returns a deleted value.

## Left
A digest that is wrong, because storage lost a record unnoticed, stays wrong after the audit has restored the record. That group is
then always compared by pages. Erasing the key `U` recounts it.
