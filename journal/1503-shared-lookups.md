# Readers of a hot key share a lookup

## The problem
Nodes merge concurrent reads of one shard, so a hot key did not saturate its disks. But every read made its own lookup, and a key's members do not grow with the cluster.
In `scenarios/hot-object.toml`, 100,000 reads/s of one key saturated the CPUs of its members, and other tenants' requests failed with it.

## Options
| Option | Verdict |
|---|---|
| Join the lookup in flight | Not linearizable: it may have read a member before a write that was acknowledged before the reader began. |
| A lease on the record | A write would wait for a paused gateway. |
| A cache of bodies by version | The lookups are the load, and it would need its own memory budget. |
| **Wait for the next lookup, and share it** | Chosen. Only this was built. |

Sharing begins with the third concurrent reader, so a merely popular key waits for nothing. A batch's lookup is a task of its own, since any reader may be cancelled.
The readers of one batch also share the first stripe: one fetches it, and the next takes over if that one fails. Nothing is kept after they end.

A member thus has at most two lookups of a key from each gateway thread, and a slower member gets larger batches instead of a longer queue.

## Results
Simulator, modeled disks and CPUs, 48 nodes of one core, size scale 256, one run each. The hot tenant runs for the last 4 of 11 s.

| | 0.6.0 | Shared | Shared, 500,000/s, 32 gateways, 12 disks per node |
|---|---|---|---|
| Failed small reads | 367,999 of 412,521 | 0 | 0 of 2,034,304 |
| Other tenants' failed stripe reads | 1,005 of 5,053 | 0 | 0 |
| Their p99 | Infinite | 2.3 ms | 2.5 ms |
| Small reads' p99 | Infinite | 3.4 ms | 5.3 ms |
| `reservation` | -92%, 11 tenants | Held | Held |

**Cost.** Every read inserts its key into a hash table and erases it. That was not measured by itself.

**What failed.** At first the waiting readers stayed in the admission window, so hundreds of reads of an unreadable key stalled all others. `BlockedRequestTest` caught it.

**Not done.** Ranges of one stripe share only the lookup. With 1,200 gateway threads the bound is 2,400 lookups at a member, which was not run.
