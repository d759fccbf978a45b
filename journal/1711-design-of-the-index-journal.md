# A journal and a row cache in front of RocksDB

**This is a design**, and its gains are estimates. The row cache was [built later](2360-the-row-cache.md), with changes, and [a memtable](2361-a-hashed-memtable.md) took the place of the journal.

## Where a node's time goes
One profile of 8 s on real processes: 10 nodes with 2 modeled disks each on tmpfs, 5,200 requests/s of the reference load at size scale 256, no fault, with the two commit rounds of [1710](1710-confirmation-and-replay.md).
The machine had a load average of over 100, so it is a guide to proportions only.

| Share of a node, with callees | What |
|---|---|
| 15% | The commit thread's `DB::Write`, of which 10 points are insertions into the skip list |
| 15% | `DB::Get`. 11 points are the catalog entry of each shard that is read. |
| 6% | `is_cached`, a `Get` that the real one then repeats. It is partly in the row above. |
| 8% | The allocator |
| 9% | `finish_task_switch`, the end of each wake-up |
| 6% | Sending |

Reads of the index cost as much as its writes, which [1507](1507-the-saturation-rate.md) had put at 9% against 21%. Flushes and compactions had no usable stacks; 1507 has 12% for them.

## The bound
By counting the code's mutations, a request of the reference load makes about 12 of them over all nodes, beside 7 lookups and 3 reads of the catalog. These are estimates at 2.6 GHz, with 250 cycles for a cache miss:

| Call | Necessary work | Cycles |
|---|---|---|
| A lookup or a catalog read that hits | A hash, a bucket and an entry | 600 |
| A mutation | A copy, a CRC and a hash-table insertion | 400 |
| A distinct key, at its checkpoint | A sort, a sequential insertion, a flush | 3,000 |

With a third of the mutations distinct, that is 23,000 cycles or 9 µs per request. RocksDB takes about 40% of the nodes' time today. Removing all of it would still not halve a request's cost, so twice the rate also needs the gateway's share and the wake-ups.

## The design
A `Storage` that wraps another, and writes through a `Volume`. It therefore runs on the simulator's storage too, with its power losses and torn writes.

| Part | Rule | Reason |
|---|---|---|
| Commit | The batches of one pass become one frame: one `pwritev` and one `fdatasync`. | The counters, the write count and the second round's record then cost an append each, and RocksDB sees only their last values. |
| Layer | The frames stay in memory, under a hash table of views. A key space is sorted only once it is scanned. An erased range is kept as a range. | No allocation per mutation. The claims erase ranges all the time, so those must not force a checkpoint. |
| Checkpoint | At 4 MiB or after 10 s, the layer is frozen. A worker sorts it, and it is written as one atomic batch, with the position of the next layer. | Built on the loop, the batch would stall it for about 6 ms every 2 s, which is the p99. Written in parts, a lost journal would leave a state that the store never had. |
| Files | Two, overwritten in turn. A frame's CRC covers its layer's id. The next id derives from this one and its final size, and the first write after a start draws a new one. | An overwrite needs no commit of the file system's journal. No frame follows a truncated layer or a rolled-back RocksDB, and no tenant can forge one. |
| Direct writes | A shard value, a failed append, or less than 256 MiB of free space sends the layer and the batch straight to RocksDB. | Full volumes keep their present handling and their tests. |
| Row cache | Set-associative, with 6 ways per cache line, within `index_memory`. It holds absent keys too, and only synchronous reads fill it. An erased range raises its key space's generation. | No rehash holds the loop, and a slow read cannot store a replaced value. |
| Format | The journal starts once the index is marked as format 6, at the finalization. | An earlier program would ignore it, which is a rollback. |

The checkpoint keeps RocksDB's log, unlike the plan in [1500](1500-storage-format-4.md). It is one sequential write, and the detection of damaged stores relies on it.

| Rejected | Why |
|---|---|
| RocksDB's own log as the journal, through `PutLogData` | RocksDB deletes a log after a flush of its own choosing. |
| The shard's address in the record | The row cache answers the catalog read without a change of the keys, which group splits rely on. |

The row cache needs no new format, and covers the larger half of the reads. Build and measure it first.
