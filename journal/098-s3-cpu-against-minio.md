# CPU per S3 request against MinIO

## Problem
The aim was at most a fifth of MinIO's CPU per request, and a twentieth at 4 KiB.
[1846](1846-figures-of-earlier-versions.md#other-figures) has the figures: only the small GET is under a fifth.

## The baseline
The plan was nine MinIO processes, like tierq's nine nodes. MinIO refuses a cluster of loopback addresses when it finds
itself in a container, and the benchmark must not listen elsewhere. So it runs as one process with nine drives. That is
the harder baseline: its shards cross no socket. Nine processes were not measured.

## What bounds tierq
Profiles of all processes at 512 KiB, after the [value log](044-large-values.md), on a busy machine:

| PUT | Share | GET | Share |
|---|---|---|---|
| MD5 and SHA-256 | 17% | Socket sends and receives | 30% |
| Socket sends and receives | 16% | `memmove` in user space | 15% |
| Three etcd members, which no request uses | 13% | Three etcd members | 16% |
| RocksDB, for nine records and nine catalog entries | 11% | Opening and reading the shards | 11% |
| Writing the shards | 9% | RocksDB | 6% |
| `memmove` in user space | 6% | | |

- A fifth of MinIO's large PUT is 1.5 ms. The two hashes, which MinIO computes too, take about 1 ms of that, and 768 KiB
  must still cross a socket and reach a file. The aim is out of reach against one process.
- The large GET could come closer. Its bytes are copied into a reply, a frame, an output buffer, a partial frame and a
  decoded stripe. Shared buffers through the codec and the connections would remove those copies, and were not built.
- One gateway is one thread, and it limits the rate to about 530 large PUTs per second. The idle cost of etcd and of the
  nodes' passes is divided by that rate, while MinIO spreads over 20 cores. Several gateways were not tried.
