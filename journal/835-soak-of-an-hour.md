# A node's memory grew for an hour, because two caches were still filling

`audit.py soak --duration 3720` ran 40e8a0d on real processes at size scale 1, partly on an overloaded machine. Of 995,584 requests, none
lost a write or broke linearizability or a limit. The tenant whose limit equals its reservation was up to 5.5% short.

| Median resident MB in minutes | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|
| Node 0 | 54.6 | 55.5 | 56.8 | 58.4 | 59.8 |
| Node 1 | 53.3 | 55.6 | 57.2 | 58.3 | 60.1 |
| Node 2 | 53.7 | 55.1 | 58.7 | 60.1 | 60.7 |

That is about 0.15 MB a minute. I blamed tombstones and claims, which stay for `write_timeout`, an hour by default. But the soak sets it to 60 s.

## The heap profile
A second soak, of a4386db, ran under jemalloc's profiler. Its nodes grew by 3-5 MB between minutes 10 and 60. Single profiles vary by 4 MB with the
memtables, which is why the three of [460](460-descriptors-and-reader-threads.md) showed nothing. These are node 0's means over twelve profiles each:

| Live MB in minutes | 11-26 | 47-61 | Bound |
|---|---|---|---|
| RocksDB's block cache | 2.4 | 3.5 | 8 MiB |
| `RecordCache` | 1.7 | 2.5 | 220 records for each of the node's slots |
| Everything else | 10.9 | 10.6 | |

So the live heap grows only in two bounded caches, which this light load fills slowly. The other half of the resident growth is not live
memory; I take it for the allocator's pages around those caches, and did not verify that. No soak has run until both caches were full. I changed nothing.
