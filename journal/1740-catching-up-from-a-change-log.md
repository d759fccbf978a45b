# Catching up from a change log

## Problem
A member that had missed more than 512-1,024 keys of a group compared the whole group page by page: 7 s per million records, and so half an hour
for a full node. A reboot of five minutes at peak load is enough for that. Reading the code showed a second cost. All members merge after a restart,
and a member that votes waits for every reply. So the other eight found the returning one different, and each scanned the group too.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| A durable log, one put per commit while a member is down ([1500](1500-storage-format-4.md)) | It adds a write to every commit just when a rack is missing, needs the finalization, and needs space on a full volume. Eight members have the log, and one is enough. |
| Exclude all missed keys from one digest, as the hints do | Every source looks up every key in every round, in one pass of its event loop. |
| Copy the records from one source, as a joining member does | A restarted member is a source itself. The copy could make it the third holder of an abandoned record, or give it a deleted one from a rolled-back volume (`COPY_FROM_ONE_SOURCE` in the model). |
| Vote at once, and abstain on the listed keys | Fastest, but safety would rest on the log's completeness, and every read would check the list. |
| A log in memory; each chunk of keys is merged from all sources; digests end the merge | Chosen. A chunk is a page of the old merge with other bounds, so no rule of safety changed. |

## Design
- **One structure for hints and log.** A write appends its key to a buffer. Duplicates go when a chunk is sealed, so hot keys displace nothing. That replaced a hash table with an allocation per key.
- **Retention starts before the detection.** The first design retained from the epoch in which the member is down. A busy group writes more than 1,024 keys during the detection, so entries also live for 10 s (`RETAIN_ONLY_WHEN_DOWN`).
- **It ends with an equal digest, not with the member's return** (`RELEASE_WHEN_UP`).
- **Newest first.** The member does not know when its outage began, least of all on a rolled-back volume. It compares digests at the first chunk without differences that follows one with some.
- **The others wait** while a member says that it is catching up, or until its merges have failed for 2 s (`PEERS_DO_NOT_WAIT`). A member that does not vote takes such a reply last, so two returning members do not scan for each other.
- **128 MiB per node.** At 3,000 records per second and 45 bytes per entry, that is 16 minutes if every group has a member down. Each member drops first the logs whose absent slot is farthest from its own, so the eight together last up to eight times as long. That is arithmetic, not a measurement.

## Measurements
`benchmarks/data_scale/catch_up.py`: real processes, 9 nodes that each hold every record, 10 groups, and 5,000 overwritten keys per group. The time runs from the
start command to the last vote. The machine had 32 cores and a load average of 65-85 from other work, so the times are upper bounds. CPU time covers all of the node's threads.

| Records per node | Version | Votes after, s | Its CPU time, s |
|---|---|---|---|
| 1 million | Chunks of 256 keys | 2.8, 3.3, 3.9 | 3.4, 3.1, 3.2 |
| 1 million | Chunks that fit the record cache | 3.7, 3.7 | 2.9, 2.7 |
| 10 million | Also 16 replays at a time, and the dirty keys yield | 3.0, 2.9 | 2.3, 2.2 |
| 10 million | The same, with the node's tables evicted from the page cache | 7.0 | 10.4 |
| 1 million | The same, cached, at a load average of 32-40 | 1.9, 1.8, 1.7 | 2.0, 2.1, 2.1 |

So the cost no longer depends on the size of the group, but only the runs on the less loaded machine meet the goal of 2 s. That run was not repeated with 10 million records. The old code took 7 s for 1 million records and 1,500 missed keys, on a quiet machine.

- **Wrong guess: "the record cache makes the repeated reads free."** A merge reads a key four times, and a table of the cache starts over at 220 entries. With chunks of 256, every read went to RocksDB: 38% of the samples. With 192 and a reservation it is 29%, of which 21 points are the first read.
- **The event loop bounds the rest,** with two thirds of the CPU time. One lookup of the member's own record per key is needed for its digest and counters.
- **A cold index** is read by the reader threads, but the check of each key's shard still reads the catalog in the event loop. Moving those checks behind the vote is the next step, and was not built.

`fault_campaign --part reboots` passed seeds 1-32. The tests of `ChangeReplayTest` fail without the retention, without the others' wait, and if a replay ends without a comparison.

## Limits
- If all eight sources restart during the outage, their logs are gone, and the member compares pages as before.
- The work grows with the missed keys of all groups together. The figures are for 10 groups; a node of 1,200 groups that misses 750 keys in each has 18 times the work.
- Beyond 4,096 missing shards in one group, the list for repair is still refilled by a scan. That delays full redundancy, but not the vote.
- A member of 0.6.0 has no log and waits for nobody. If one is among the sources that answer first, the merge is the old one.
