# The simulator's speed on one thread

## Problem

`huvela.toml` has 60 million requests, and every promise test waits on the simulator. A profile of a 6 s form of
`node-loss.toml` had 31% of its time in the storage's B-tree of `std::string`: 19% in `memcmp` alone, because each
comparison follows a pointer to a key that is not in the cache.

## Options

The test is `node-loss.toml` cut to 4 s, 40,000 keys and 1 GB of cold data: 240,000 requests, a preload of 48,000
objects and their read-back. Each build ran three times. The 15 runs of this entry and the next ran at the same time on
an otherwise idle 32-core AMD EPYC virtual machine, so they share its caches. The first three builds have equal trace
hashes.

| Build | Wall time, s | Gain of the median | Peak memory, MiB |
|---|---|---|---|
| B-tree of strings | 46.6, 54.5, 54.8 | | 625 |
| Hash table of single-allocation entries; an ordered index with 16-byte inline prefixes, built only for key spaces that are scanned | 30.4, 32.4, 36.6 | 1.68x | 530 |
| And the heap on 2 MiB pages, never returned to the kernel | 25.7, 26.6, 29.4 | 1.22x | 548 |
| And per-host network state, on one thread ([next entry](039-parallel-simulation.md)) | 26.9, 30.4, 31.3 | 0.88x | 552 |

## What failed, and wrong guesses

- We expected the event queue and the network to come next. With the storage fixed, no function has more than 7% of the
  profile. The rest is cache misses spread over the role code: the record cache, the membership, the RPC session, the
  allocator's free lists.
- Linking mimalloc into every simulator test broke the test that bounds a node's memory, because it reads glibc's
  `mallinfo2`. Only the programs that run scenarios link it.
- Timing on a busy machine misled us at first. One binary took 49 s and 67 s within minutes, depending on what else ran.

## Left

The preload goes through the gateways like any write, at about four times the cost of a read. Writing the stores directly
would be faster, but would be a second copy of the write protocol.
