# Why the soak grew

## Problem
In [61](061-second-independent-check.md), with the default collection settings, stored bytes rose from 6.47 to 7.71 GB between
the last two thirds of the soak, and nodes gained about 1 MB of memory a minute. All figures here are from real processes at
size scale 1, on ext4 and a busy 32-core machine.

## Stored bytes
Four kinds of garbage waited for the periodic sweep. Each has a test in `tests/node/collection_test.cpp` that fails without its fix.

| Garbage | Fix |
|---|---|
| A killed node forgets its queued releases: 60 s of overwrites. | It scans its catalog once it has caught up. |
| Gateways drop the releases for a node that is listed as down. | The same |
| A node keeps the shards of a group that has moved. | It scans once the map no longer names it as a source. |
| Releases went only to the disks in the record, not to a member that got its shard from repair. | They go to the current members too. |

A restart also resets the sweep's timer of 5 to 10 minutes, and the soak kills each of nine nodes about every two minutes. Those
nodes hardly ever swept, so 61 was wrong to say that nothing leaked.

| Other option | Why it was not built |
|---|---|
| Durable releases | A write per release, for only the first kind |
| A shorter `sweep_interval` | Every sweep also merges all groups, with or without faults. |

## Memory
A temporary log line showed RocksDB's own counters. The memtables stayed under 5 MiB, and the table readers under 0.1 MiB, in
the samples read. The block cache grew by 1 MiB a minute up to its 8 MiB, although all live tables together had 1.1 to 1.5 MiB:
RocksDB 7.8 keeps the blocks of deleted tables. So the growth was bounded. The capacity now follows the live tables, and the
cache stays near 2 MiB. Emptying it after each compaction would have cost large stores their hot blocks.

Nodes still gain 3% on average between the last two thirds. That was not attributed; the allocator's retained pages are the guess.

## Runs
Medians of the second and the last third of 30 minutes. `bounded_resources` held in each.

| Build | Settings, seed | Stored, GB | Memory of three nodes, MB |
|---|---|---|---|
| Collection fixes alone | Default, 1 | 3.82, 3.95 | 66.8, 64.4; 65.4, 65.9; 68.2, 67.6 |
| With the cache's capacity | Default, 1 | 3.79, 3.90 | 58.5, 60.5; 56.8, 60.2; 59.1, 58.7 |
| Both, on 46f03ca | Default, 2 | 3.61, 3.65 | 62.7, 63.6; 57.7, 59.2; 57.9, 59.9 |
| The same | Shortened, 1 | 1.75, 1.79 | 54.3, 57.7; 53.4, 55.1; 55.0, 56.1 |
| b6ac56d | Default, 3 | 3.70, 3.70 | 56.4, 58.6; 53.2, 54.1; 54.9, 57.4 |

So the collection fixes halve the stored bytes, and the cache's capacity saves about 7 MB a node. Medians over 3 minutes still vary
from 3.4 to 4.2 GB, because each restart begins `collection_delay` anew: the node has forgotten which versions were being read.

## Other findings
The last three runs used the [stricter checker](153-review-of-the-independent-check.md). Seed 2 broke two checks, and neither is fixed.

- **`answered`, 1 of 484,242 requests.** A put was sent 19.997 s after a reply from the same gateway, and its connection closed
  3 ms later. That is the race with the idle timeout that [97](097-stale-connections.md) left. Closing idle connections only when
  their slots are needed would remove it.
- **`reservation`, 7 of 36,079 windows.** `fixed_rate` got 92% of its due, because all tenants, with and without a policy, stalled
  for 2 s. Several GB had just been deleted on the same file system, which is the suspected cause.
