# One record per stripe

## Problem
All stripes of an object were on the nine disks of one group. `archive-growth` broke `reservation` by 5.5%, a larger window
of stripes made it worse ([106](106-five-new-scenarios.md)), and the repair of a large object ran at the speed of one disk.
Repair and collection need a shard's record in the shard's own group, so spreading needs more records.

## Options
Only the last of each table was built.

| Placement | Why not, or why |
|---|---|
| Store large PUTs as multipart uploads | S3 only, and the part collector lists all of a tenant's parts. |
| A few pieces of many stripes, interleaved | Fewer records, but a piece still grows with the object, and it is committed last, so repair does not cover a long upload. |
| A piece per stripe | Each stripe is an ordinary small write and read, with every optimization of those. A read's lookup replaces the search for shards that later stripes needed anyway. |

| Finding garbage | Why not, or why |
|---|---|
| Each piece's members look up its head in every sweep | The cost follows what is stored. |
| The overwriting gateway deletes the pieces | It may crash, and it does not know what it replaces: another write can come between its lookup and its commit. |
| A record of intent per write | For the same reason it has to stay for a whole `write_timeout`. |
| A check that a node stores atomically with an anchor, or with the replacement of a head | A member knows exactly what it replaces, and a write sends no further message. |

The shards of the head already had the right lifetime for readers, so a reader pins those once a second and the pieces
follow. Segments of 64 keep a client that declares a petabyte and writes one stripe from causing millions of tombstones.

## Results
Simulator, scaled objects, the same policy before and after.

| | Before | After |
|---|---|---|
| `archive-growth` (28 × 7 disks): `reservation`; margin of `repair_floor` | 5.5% short; 6.5% | Held; 41.5% |
| Its p99 of large reads during repair | 3,291 ms | 784 ms |
| `large-objects` (24 × 4) for 60 s, seeds 1 to 3: `reservation` | 15, 9, 22% short | Held |
| Its repair, from start to end | 1.3, 4.0, 8.2 s for 167, 333, 667 MB | 0.5 s for 490 MB, each time |

With the sequencer's policy both hold too, and so does `archive-growth` through S3. `large-objects` through S3 is 0.4% short. A GET
there takes 490 ms against 230 ms natively, probably because it keeps three stripes in flight instead of eight.

The cost, on 12 real nodes of a loaded machine without the disk model, for objects of 12 MiB in three alternating runs: a PUT
takes 88, 93 and 87 ms of CPU instead of 79, 81 and 82, and a GET 29, 27 and 27 instead of 31, 25 and 30. A replaced stripe
leaves a tombstone for a few `write_timeout`s. Beyond two lost nodes, an object is exposed in as many groups as it has stripes.

`spec/pieces.pml` holds in 1.4 million states and catches four planted bugs. The fault campaign writes objects of several
stripes, conditionally too, and its audit counts a piece without a current head as garbage.
Seeds 1 to 600 pass.

## What failed
- Pieces first had the version of their head. A node tracks pending writes by version, so one piece's shard hid the lack of
  another's, and repair never started. Each piece now has its own write id.
- Their shards first waited `collection_delay` a second time, which a node that keeps restarting never reached.
- "The first piece is gone" looked like proof that a segment is collected. Two collectors that stop halfway break that, so a
  marker is written last.
