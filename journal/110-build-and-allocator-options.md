# Build and allocator options for CPU per request

## Problem

`node-loss.toml` took 270 µs of CPU per request. A node's profile during repair is flat: 39% kernel, 25% RocksDB, 21% our
code, 6% the allocator, and no user function above 4.1%. Two entries were pure overhead of the shared RocksDB library:
`__tls_get_addr` for its performance counters, and the calls to itself through the PLT.

## Options

Real processes at size scale 256 on 32 cores, three alternating runs each. Each row is one change against the build in its
own comparison. The first three used 17 s of the scenario, and the last 36 s.

| Change | Before, µs | After, µs | Decision |
|---|---|---|---|
| tcmalloc instead of mimalloc | 268-273 | 266-271 | Within the noise. |
| Huge pages for the heap | 268-273 | 265-270 | Within the noise, and costs memory. |
| **RocksDB linked statically** | 269-272 | **256-259** | Kept. A fix in Debian's RocksDB now needs a rebuild. |
| ThinLTO | 253-260 | 247-255 | 2% at best, for which every test program would link slowly. |

The allocator's share is cache misses on its free lists, so I had expected tcmalloc's last-in, first-out caches to remove
it. They moved nothing measurable. [Journal 17](017-process-stalls.md) has the bound: system calls alone are over 120 µs.

## Memory

An idle node of 1,000 had 55 MiB, more than one under load. Decoding the map built a second table of all groups' disks in a
growing vector, and an idle allocator keeps freed pages. Decoding straight into the groups gives 41 MiB (one run each of
`benchmarks/control/growth.sh`).
