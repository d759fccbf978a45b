# A cheaper, priced broadcast instead of an ordered index

## Problem
A listing asks every node. It also stepped over every tombstone, fetched a page for every common prefix, and cost one unit
on any cluster.

## The two designs
The *broadcast* skips common prefixes at the nodes, drops confirmed tombstones from the key index, and lets five members report
a key instead of nine. The *index* (59fa414, "Prototype an ordered index per bucket") commits each key a second time to one group per
bucket, and lists from five of its members. It is a lower bound: it neither splits a bucket nor learns whether the object's
own commit succeeded, and a listing that is as consistent as a read needs the second.

Real processes on one overloaded machine, without the disk model, objects of 1 KiB. CPU time of all processes, from
`benchmarks/s3/compare.sh` with `--list --settle 0`. Three alternating runs with 12 nodes and 200,000 keys:

| | 0.3.0 | Broadcast | Index |
|---|---|---|---|
| PUT, µs | 684, 705, 554 | 891, 830, 834 | 1,202, 1,061, 1,010 |
| DELETE, µs | 378, 329, 359 | 749, 769, 662 | 1,411, 1,400, 1,381 |
| A page of 1,000 keys, ms | 25, 29, 22 | 30, 40, 44 | 32, 31, 33 |
| A page of one key, ms | 2.8, 2.6, 3.1 | 1.4, 2.0, 2.2 | 1.1, 1.0, 0.8 |
| 100 prefixes of 2,000 keys each, ms | 2,255, 2,369, 2,194 | 28, 31, 29 | 14, 10, 14 |
| The same, latency in ms | 823, 1,042, 992 | 4, 11, 10 | 5, 5, 5 |
| `max-keys=1` directly after deleting all keys, latency in ms | 5,988, 7,272, 11,819 | 249, 127, 209 | Not tuned |

The first column also lacks the release's other changes, such as checksums and usage counters. The broadcast adds no work to a PUT
of a new key. In the last row it steps over the deletes of the last half second, whose notices are still on their way.

One run each with 10,000 keys and one disk per node. The idle 600 nodes use half a core, which is included:

| CPU time, ms | Broadcast, 12 nodes | Broadcast, 600 | Index, 600 |
|---|---|---|---|
| PUT | 0.67 | 3.45 | 3.52 |
| GET | 0.20 | 0.80 | 0.76 |
| A page of 1,000 keys | 27 | 144 | 16 |
| A page of one key | 1.5 | 107 | 0.75 |
| Five prefixes | 2.4 | 120 | 1.0 |

## Choice
The index is far better at listing, and costs a PUT about 28% more at 12 nodes. At 600 that is hidden, because the one bucket's nine
nodes are always awake; with many buckets it is a third round of nine cold calls. By CPU alone it would win from about one page per
70 to 450 PUTs. The broadcast stays because the index puts a synced round into every PUT's latency, limits a bucket's writes to one
group until ranges can split, and needs a migration. A cluster whose tenants list that often should revisit this.

A page costs one unit per 12 nodes, at most the write of a full stripe, so every burst allowance covers it as it is. That is 31 units at 600
nodes with the reference disk, where a unit then buys 0.2 times (1,000 keys) to 2.2 times (one key) the CPU time that it buys at 12. On slower
disks the cap is fewer units. The price ignores the entries: charging those in full would make a tenant with a small limit wait
seconds for each page, and the gateway already runs one listing per tenant at a time. A page of 1,000 prefixes that are on
every node is the dearest case, and was not measured at 600 nodes.

## What each change gains
| Change | Effect |
|---|---|
| Skipping prefixes at the nodes | The two rows of prefixes |
| Dropping confirmed tombstones, and compacting runs of deletion markers | The last row. They are a large part of a DELETE's new cost: compaction was 23% of its profile. |
| Five reporters, and a tighter estimate of each node's keys | A page of 1,000 keys from 60-79 ms to 30-44 ms. It is still above 0.3.0, which asked once instead of in eleven fair steps. |

## Wrong guesses
- An index of live keys only seemed enough. A key that five members hold, and whose unfinished delete has reached the only one of
  those that answers, would be omitted and then read again. `spec/listing.pml` catches this as `INDEX_NO_TOMBSTONE`.
- The first version of that model started with the key on all members, where the bug cannot occur.
