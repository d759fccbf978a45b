# Copies and MD5 on the S3 path

## Problem

The aim is a fifth of MinIO's CPU per request. [98](098-s3-cpu-against-minio.md) missed it for three of four requests, against
a MinIO of one process. [1846](1846-figures-of-earlier-versions.md#other-figures) has today's figures. All figures here are
from real processes with real sizes on tmpfs, with `benchmarks/s3/compare.sh`.

## Roofline

What a 512 KiB request cannot avoid while its shards cross sockets and are verified, in µs, from profiles on the 32-core machine:

| PUT | | GET | |
|---|---|---|---|
| SHA-256 | 350 | `pread` of six shards | 195 |
| MD5, 16 at a time; 840 alone | 130 | CRC | 15 |
| Parity and CRC | 70 | Six sends | 230 |
| Receiving the body; sending and receiving the shards | 770 | Their receives | 80 |
| Writing 768 KiB to tmpfs | 620 | The send to the client | 165 |
| Sum | 1,940 | Sum | 685 |
| A fifth of one MinIO process | 1,530 | The same | 660 |

So against one process the aim is below the roofline. A 4 KiB PUT is 18 calls and 13 synced writes. Of its samples, RocksDB
has 38% (26 memtable inserts, 18 gets, flushes and compactions), and sends and wake-ups 27%. Debian builds RocksDB with its
assertions on.

## Changes

CPU per 512 KiB request in ms, on the 32-core machine. Rows with the same letter ran alternately.

| Series | Build | PUT | GET |
|---|---|---|---|
| B | 0.2.0 | 6.5, 6.6, 6.7 | 1.70, 1.73, 1.77 |
| A | No copies; each shard is sent at once (c7588d9) | 7.8, 7.8, 7.9 | 1.34, 1.51, 1.54 |
| A | And the MD5s of concurrent uploads in one vector | 5.9, 6.0, 6.5 | 1.34, 1.47, 1.61 |
| A | And written shards copied to the connection's buffer | 4.3, 5.1, 5.4 | 1.29, 1.37, 1.43 |
| B | The same | 5.2, 5.5, 5.5 | 1.46, 1.52, 1.55 |
| C | The same | 4.8, 5.1, 5.3 | 1.39, 1.43, 1.44 |
| C | **Written shards referenced until the end of the pass** | **3.6, 4.4, 4.8** | 1.12, 1.15, 1.49 |

The GET path is the same in all rows but the first, which shows the noise.

- **Removing the copies first made a PUT slower.** Without an owner, a shard had to be sent at once. A node then got one
  shard per wake-up and per sync, where it had got those of a whole pass. The connection now shares the stripe's buffer until
  it flushes. A node still sends a shard that it has read at once, while it is in the cache.
- **MD5** per 512 KiB takes 854 µs alone (OpenSSL: 840), 239 with 8 lanes and 132 with 16, with AVX-512. With 16 lanes, AVX2
  takes 169 and SSE2 267. It needs four concurrent uploads; the aws CLI sends ten parts at a time. Debian 12 has no package
  of ISA-L's multi-buffer hashes.

## What did not help

CPU per PUT in µs on an 8-core machine, three alternating runs of one change each.

| Change | 4 KiB | 512 KiB |
|---|---|---|
| None | 788, 856, 881 | 4,349, 4,768, 5,517 |
| Caching that a key has no record, which saves 5 of the 18 gets | 828, 866, 906 | 4,280, 4,653, 5,236 |
| No blob collection | 752, 832, 832 | 4,297, 4,707, 4,797 |
| mimalloc keeps freed pages for 1 s | 845, 859, 872 | 4,098, 4,135, 4,460 |
| Huge pages for the heap | 737, 753, 876 | 3,992, 4,463, 4,682 |
| jemalloc | 652, 835, 896 | 4,368, 4,656, 4,771 |
| tcmalloc | 728, 780, 819 | 4,178, 4,263, 4,691 |
| RocksDB's memtable insert hints | An assertion of the library failed | |

On a second such machine, no range of three runs was apart from that without a change.

Three idle etcd members are still 4-9% of a request. They answer the controllers' polls and renewals, 25 a second, whose
intervals set the time of a failover.

## MinIO as nine processes

Inside a container MinIO refuses a cluster of loopback addresses, so this comparison ran on a machine with a private network
address, which has only 8 cores. A first series there, with phases of 4 s, gave 1/27, 1/5.9, 1/7.6 and 1/3.4 in the order of
the published table. Both servers' large PUTs cost 5-9 ms more than in the second, presumably because the virtual machine's
memory had never been touched. Before the published series, a program wrote to 24 GiB of it once.
