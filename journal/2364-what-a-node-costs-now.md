# What a node costs now

The aim was half of a node's CPU time per request. **Saturated nodes reach it once collection has begun. Below saturation the gain is 15-25%.** The saturation rate on 32 cores was not measured here.

## Method
Real processes with modeled disks on tmpfs: `node-loss.toml` without its fault, with 10 nodes of 12 disks, one gateway and a lower load. The machine had a load average of 50-95, and one program's cost varied by 60% between runs.
So the two programs of each comparison ran at the same time, on the same four cores. The figures are the CPU time of all nodes per successful request. "Before" is 46f6a0cc, whose storage is 0.7.0's.
"After" is cff48ddf, which also has the changes of other entries, such as huge pages for the heap.

A mistake on the way: `perf record -p` failed silently for one program of a pair, and made the other look 5% slower.

## Saturated
The nodes share one core, and get 11,000 requests/s without retries. The two programs had a core each.

| | Seconds 30-58, µs | Seconds 66-81, with collection, µs | Requests/s then |
|---|---|---|---|
| Before | 221, 163, 196 | 349, 395, 397 | 2,737; 2,527; 2,380 |
| After | 143, 105, 134 | 150, 97, 132 | 6,377; 8,020; 6,185 |

The earlier program loses 33-54% of its goodput when collection begins, in each run. Its profile then is flat: the searches of shared blocks have 7%, and nothing else stands out. So I cannot attribute all of that loss.

## Each change, at 4,165 requests/s
One pair of runs per row, unless it has two figures. Differences under about 5% are within the noise.

| Change | Seconds 30-58 | Seconds 63-81 |
|---|---|---|
| [Row cache](2360-the-row-cache.md), 5377a06f | 316 to 303 µs | 345 to 293 |
| [Memtable](2361-a-hashed-memtable.md), 7a2150b2 | 317 to 299 | 338 to 315 |
| Counters, block counts and the [collector](2362-cheap-collection.md), to ef4cb20f | 307 to 300 | 315 to 296 |
| Cached reads without callbacks, db7f961c | 288 to 286 | 237 to 228 |
| These four together | 280 to 246 | 329 to 265 |
| Before and after | 360 to 279; 327 to 278 | 382 to 286; 324 to 273 |

**Flushes and compactions got worse**, from about 15 to 22 µs, which the memtable's row includes. The flush now sorts, and an entry takes about a quarter more memory, so there are more flushes.

## Other workloads
| Workload | Before | After |
|---|---|---|
| Real bytes through S3, 1,400 requests/s, nodes on one core | 585 and 603 µs | 584 and 526 |
| `benchmarks/data_scale`, 2 million objects and 8 MiB of `index_memory`, alternating: GET p99 during repair | 25.9 and 26.6 ms | 22.6 and 16.5 |
| The same: cores during repair; shards restored per second | 2.69 and 2.83; 3,180 and 3,655 | 2.42 and 2.62; 3,739 and 4,039 |

With real bytes at that rate, the kernel has nearly half of a node, and no clear gain shows. A smaller block cache did no harm to the large index.

## What stands in the way
One profile at a45a2822, near saturation and with collection. It is flat, and most of it is cache misses.

| Share of a node | What | Why it stays |
|---|---|---|
| 27% | System calls, which overlap the rows below | |
| 9% | Waking workers, and their sleep | Each sync needs another thread. |
| 7% | `operator new` | About 65 allocations per request, from many sites. The largest has 7% of them. |
| 7% | `DB::Get` | Half is the proof that a new shard has no entry yet. A filter of recent writes could give it, but would rest on the epochs of imported and recovered shards. The rest are misses of a row cache of 6 MiB. |
| 6% | `DB::Write` | Two commits for each record |
| 5% | Flushes and compactions | Larger memtables need a larger reserve on a full volume. |
| 5% | `mincore` | A read with `RWF_NOWAIT` can wait for the device's queue. |
| 4.5% | `RecordCache` | Three dependent cache misses for each lookup |
| 2% | Opening a segment for each write | A kept descriptor would not notice that the file was moved away. |
