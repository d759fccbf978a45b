# Storage format 4

## The problem
Six changes need new stored bytes: identities for recoveries and volumes, durable confirmations, a volume per disk, one sync per write, a lookup
from memory, and groups that split. A migration for each would mean six sets of crash tests and six old readers. This entry designs one format for
all of them. **Part 1 is built. Parts 2 to 5 are a design**, and their sizes are computed unless marked as measured.

[Entry 1640](1640-shard-log.md) built parts 2, 3 and most of 5, with changes, as format 5. [Entry 1751](1751-splitting-groups.md) splits groups without the keys of part 4.

## 1. The gate, and added fields
`ClusterMap::format_version` is 3 in a cluster that 0.6.0 has run, until `tierq upgrade finalize`, and 4 in a new one. Before that, nothing is stored
that 0.6.0 cannot open. A new key that 0.6.0 ignores is allowed if a stale value of it is harmless.

0.6.0 encodes a struct as its fields in order, so no nested struct could grow. That is why it hid a flag in the sign of a duration, and another in the
parity of a term id.

| Option | Verdict |
|---|---|
| Keep a copy of each old struct, and convert | About ten structs twice, and every writer needs the cluster's format as a parameter. |
| Optional fields at the end of the outermost value | Works for a log entry, but not for a field of each node or group. |
| Protocol Buffers | A second schema for structs that are also messages. The old decoder would stay anyway. |
| **A marker field, and a second encoding only for values that use a field after it** | Chosen. |

The second encoding is that of messages, which already gives each struct a length. No writer needs to know the format: a value that uses no added
field has its old bytes. The leader asserts that it commits no other value before the finalization. The cost is one byte per struct in the new encoding.

A mistake on the way: the encoding is chosen per call of `wire::encode`. The map was encoded in one call and decoded in two, so every snapshot of a new
cluster was rejected. Decode a value in the same parts in which it was encoded.

## 2. Volumes
A node has one *index volume* and a *disk volume* for each disk. Each has a small superblock, replaced by renaming: format, cluster id, incarnation, node,
disk index and store id, and a CRC. A volume is thus judged alone, and a missing mount is an empty directory without one. With only `data_directory`,
the volumes are its subdirectories.

## 3. A disk's log
A disk holds only segments of shards, small ones included, so that the loss of the index loses no shard. An entry starts at a multiple of 4 KiB, so that a torn write
cannot touch an acknowledged one, and a hole frees exactly one entry. It has a header (key, version, stripe, shard index, modeled size, the stripe's checksums,
length, and a CRC that also covers the store id, the segment and the offset) and the bytes. A 4 KiB copy then takes 8 KiB, which is under 2% of the target's space.

Measured on loop devices with Linux 7.3, 200 writes of 8 KiB, each followed by `fdatasync`. The counts are per write, from the device's `stat` file:

| The file is | ext4: write requests, flushes | XFS |
|---|---|---|
| Appended to | 3, 2 | 2, 2 |
| Preallocated by `fallocate` | 3, 2 | 2, 2 |
| **Written before** | 2, 1 | 2, 1 |

The guess was that `fallocate` suffices. It saves nothing, because the first write to an unwritten extent changes metadata. So a segment is filled with
zeros ahead of its use, as scheduled I/O that counts toward the cost of writes, and an emptied segment is reused. That writes new space twice: 1.3 ms more for a full shard at 200 MB/s,
against 8 ms or more for a journal commit on a hard disk. On a device whose I/O time is below that, the zeros cost more than they save, and the measured cost model should decide.
The CRC's salt makes the entries of a segment's earlier use invalid, and keeps a tenant's bytes from passing for a header.

A full segment gets a summary of its headers, so rebuilding an index reads one summary per segment and scans only the open one. Erasing punches holes in batches, as
scheduled I/O. A rebuilt index may list a punched or erased entry: the first fails its CRC and is rebuilt, and the second is garbage that the audit finds. The scrub reads in the order of the log.

Rejected: an allocator inside fixed files. It needs no holes, but rebuilding its index reads the whole disk (8 hours for 5.6 TB), and small writes would seek.

## 4. The index
Records do not go to the disk's log: a record is on nine members and a small object on four, so that would add five syncs on data disks to every small write.

A shard's write syncs only its disk. Its address reaches the index without a sync, and the index stores how far it has read each log, so a start replays the rest.
A commit appends to the index volume's journal and syncs once per batch. RocksDB takes the journal later, without a log of its own, and the counters and digests once per batch.

| Key | Value | Serves |
|---|---|---|
| `r`, the remainder of the hash by the first group count, join epoch, the bit-reversed quotient, object key | The record as it is sent, the flag *confirmed*, and the address of the member's shard | A lookup is one read, and the hash table in memory holds the same bytes. |
| Catalog, by disk and key | Addresses of shards that no record names: uncommitted, overwritten, or held as a substitute | Collection |
| Changed keys, by group and sequence number | Written only while a member is down, up to a bound | Catching up costs what was missed. |

With *n* first groups, a group after *k* splits is a remainder and the *k* low bits of the quotient, so it is one range of keys, and a split
rewrites nothing. Counters and digests are kept per 1/64 of a first group, which allows the growth by 50 that is planned; beyond that a split recounts.
Both halves keep the join epoch.

## 5. Migration
A node migrates after the finalization, in the background, and can be killed at any point:

1. It writes the superblocks and marks the store as format 4. New shards go to the logs.
2. It moves one tenure's records at a time to the new keys. Each batch puts the new keys and erases the old ones, and a lookup tries both until the tenure is done.
3. It copies the old value log and the small shards into the disks' logs, as scrub I/O, and removes each old segment when it is empty. A full node thus needs one segment of space.

Formats 1 and 2 first take their existing migration to 3. Format 4 may change until it is released; only its last shape needs a reader afterwards.
