# The saturation rate as the measure of speed

## The problem
CPU time per request at a fixed rate hides every saving: the batch interval shrinks, and the time goes into more wake-ups. Two more things flattered the earlier figures. No benchmark used TLS, and on tmpfs
the event loop committed to RocksDB itself, which no deployment does.

## The benchmark
`benchmarks/saturation/search.py` looks for the highest rate at which a node loss keeps every promise and a stripe-read p99 of 20 ms, or 40 ms with real bytes. It steps by 20%, then bisects, and tries two numbers of gateways at each rate.
The disks grow with the rate. One more disk per node is a step of 25% for S3, so the script rounds the disks up and scales the load down to the exact rate.

`cluster.encrypt = true` runs a scenario through HTTPS, with all connections of nodes and gateways encrypted. Commit 75a4175f is 0.6.0 with this benchmark, and with the write path of a disk on tmpfs too. It is the baseline.

## What it showed at once
Real processes on 32 quiet cores, modeled disks on tmpfs, one search each, before any work on speed:

| Workload | 0.6.0, write path of a disk | 59c98409, committing on the event loop |
|---|---|---|
| Native, size scale 256 | Just under 84,000/s: 20.4 ms, 270 µs | 110,600/s, 216 µs |
| HTTP, real bytes | 19,900/s, 1,177 µs | 21,800/s, 974 µs |
| HTTPS, real bytes | A read failed at 10,000/s | Under 8,400/s: 69 ms, 2,484 µs |

So the shortcut on tmpfs was worth a quarter of the native rate, and encryption cost more than all the rest. Ten gateways were worse than six or eight at every native rate, because each takes a core from the nodes.

## Where a node's time goes
One profile of 12 nodes at size scale 256, with the shard logs, on a busy machine. It is a guide to proportions only.

| Share of a node | What |
|---|---|
| 21% | Insertions into RocksDB's skip list, nearly all cache misses |
| 12% | Flushes and compactions |
| 9% | Gets: the catalog entry of each shard that is read, and uncached records |
| 7% | `operator new` |

These ways to cut the first row were considered, and none is built:

| Option | Obstacle |
|---|---|
| A memtable of a hash table and a lazily sorted index | `MemTableRep` needs `LookupKey` and `Arena`, whose headers Debian does not install. |
| Insertion hints for the counters, which are overwritten in place | Until its pull request 12558, of 2024, RocksDB shared the hints between the table of range deletions and the other one. Debian has 7.8, and the counters are erased by range. |
| A journal of our own, from which RocksDB takes sorted batches without duplicates ([1500](1500-storage-format-4.md)) | None, apart from its size. It would also shrink the second row. This is the next step. |
