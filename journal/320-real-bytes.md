# CPU per request at real sizes

## Problem

`node-loss-s3.toml` asks for 20,000 signed S3 requests per second with real bytes, and repair beside them, on 32 cores.
Version 0.3.0 broke promises at 15,000 over the native protocol, at 1,050-1,100 µs of CPU per request. A large read made
six copies and two CRC passes, and opened a file for each shard.

All figures are from real processes at size scale 1, on tmpfs, on a virtual machine with 32 AMD EPYC cores.

## Roofline

One shard between two threads, from memory that no cache holds, in µs of CPU. Each row includes one wake-up at each end.

| Shard | `pread`, CRC and `send`: sender + receiver | `sendfile`: sender + receiver |
|---|---|---|
| 4 KiB | 31 + 30 | 34 + 30 |
| 85 KiB | 66 + 36 | 50 + 42 |
| 256 KiB | 135 + 47 | 77 + 65 |

Writing 256 KiB to tmpfs takes 73 µs, or 167 into pages that were not used lately, and punching it out takes 70. So a
wake-up costs as much as moving 100 KiB, and tmpfs's pages of 4 KiB cost about as much as the copy itself.

With 10 µs for a call that shares its wake-up, and the hash rates of [161](161-s3-copies-and-md5.md):

| Request | Share | Calls | Copies that it needs | Bound, µs |
|---|---|---|---|---|
| GET 4 KiB | 63% | 6 | | 80 |
| GET 512 KiB | 27% | 15 | Into the gateway, and out of it | 330 |
| PUT 4 KiB | 7% | 18, and 13 commits | | 330 |
| PUT 512 KiB | 3% | 27 | Four, and SHA-256 and MD5 | 1,940 |
| The mix | | | | 220, about 0.6 million cycles |
| Repair, per GB/s of disk traffic | | | Into the target, and into its file | 0.55 cores |

## Changes

The machine had other work, at a load average of 70-85, and one build's CPU time varied by a quarter between runs. So the
builds of a comparison ran **at the same time** on the same cores, which agrees within 1-2%. The scenario had 11 nodes of
one disk, 2 gateways, 3,100 requests/s and a repair. At that rate few messages share a wake-up. Two runs each, in µs per
request; compare only within a row.

| Change | Nodes, before | After | Gateways, before | After | Decision |
|---|---|---|---|---|---|
| `sendfile` from cached descriptors, one lookup per shard, small shards in the value log | 665, 659 | 610, 603 | 275, 289 | 287, 303 | Kept |
| Reno instead of BBR on loopback (d70d630) | 615, 644 | 621, 652 | 308, 316 | 307, 315 | Removed, as in [13](013-cpu-per-request.md) |
| Commits on the event loop, on tmpfs only | 621, 652 | 540, 547 | 307, 315 | 299, 301 | Kept |
| The extents of 7,000 recently read shards in memory | 470, 415 | 461, 407 | 295, 257 | 293, 257 | Kept |
| These, with the prefetch, the adaptive batch interval and the sequencers | 665, 659 | 467, 492 | 275, 289 | 256, 276 | |

- **`sendfile` moves a cost more than it removes one, on loopback.** The gateway's `recv` now takes the cache misses that
  the node's `pread` took: that copy grew from 4% to 12% of a gateway under large GETs, and one gateway thread served fewer
  of them. I had expected the node's whole share to vanish. With a network card that reads the pages it should; that was
  not measured. An encrypted connection still copies.
- **The node does not verify what it sends.** The reader already checked the writer's checksums
  ([210](210-shard-checksums.md)). So a hole that is punched under a send is safe: the reader sees a mismatch, and asks again
  with `verify`. A shard's checksums moved into its extent's entry, so that the node need not touch the data.
- **The writer thread** cost two wake-ups per group, for a sync that tmpfs does not have. Nothing changes on a device. A
  write that RocksDB would delay, and any long series of holes, still go to the thread.
- **A full index of shards** would need a scan at each start, and gigabytes. The bounded one saves a RocksDB get, never an I/O.
- Run one after the other, Reno seemed to gain 5%. That was the machine's load.

## What bounds it

The profile is flat. Percent of a role's samples during repair, after the first change:

| Nodes | | Gateways | |
|---|---|---|---|
| Sleeping and waking | 19 | Sends, with the receiver's TCP input | 29 |
| `sendfile`; other sends | 12; 10 | Receives | 13 |
| RocksDB's writes; its gets | 10; 8 | MD5 | 8 |
| Receives; `pwrite` | 7; 6 | Checking and decoding stripes | 6 |
| Copies in user space | 2 | Copies in user space | 4 |

So the two copies that remain in a gateway, out of the frame and into the stripe, are about 1% of all CPU time. Receiving
into the final buffer would change the connection, the codec and the S3 stream for that, and was not built. Neither was
computing MD5 and SHA-256 in one loop, which could save 350 µs of a large PUT, or 10 µs of the mix. The load generators
take 85-95 µs per request, which is not counted.

## At full size

`node-loss-s3.toml` on a separate machine of 32 cores, of an older EPYC model, at 20,190 requests/s. All promises held in every
run. Each row is one run, of 14 s with the kill at 2 s unless it says otherwise. The last column is the time for which the
host withheld CPUs, summed over the run and its preload.

| Gateways and CPUs | Stripe-read p50, p99 during repair, ms | Repair, GB/s | Gateways, nodes, µs | Withheld, s |
|---|---|---|---|---|
| 10, pinned, the whole 25 s, as the machine's first run | 11.4, 81 | 2.33 | 442, 624 | 101 |
| **10, pinned** | **6.2, 15.8** | 2.67 | 433, 567 | 4 |
| 10, not pinned | 6.4, 16.6 | 2.66 | 438, 566 | 2 |
| 12, pinned, as a second machine's first run | 8.3, 28.5 | 2.45 | 485, 646 | 9 |
| 13, pinned | 6.1, 21.9 | 2.61 | 471, 561 | 64 |
| 14, not pinned | 6.7, 16.2 | 2.59 | 511, 585 | 7 |

**The rate is carried, and the p99 misses 15 ms.** Ten gateways are 87% busy, so I expected more of them to cut the tail.
They did not: each then batches less, and the nodes get fewer cores. The last three rows also reserved a partial frame's
whole buffer at once, which showed no gain and was not kept. With the clients, 23 of the 32 cores are busy, so 35,000
requests/s would need about 40. On this machine copies weigh more than above: the kernel's are 17% of a gateway and 12% of
a node, and those in user space 8% and 4%. Receiving into the final buffer is therefore the next change to try.

**The CPU per request of the mix misses 450 µs too**, and no gain over 0.3.0's 605 µs was shown. With
`benchmarks/s3/compare.sh` on 8 cores of that machine it is 660 µs with one gateway thread, 700 with two, and 700-850 with
four ([323](323-gateway-threads.md)); 0.3.0 was not run there. On the loaded machine, two pairs gave 460-510 µs before these
changes and 590-630 after them and the new protocol and scheduler. The large GET is the difference, and over half of the sum.
Its keys are hot in that benchmark, and its one gateway thread now takes the cache misses.

## Two million requests per second

At 433 µs, gateways use 870 cores, and at 567 µs, with a repair, the nodes use 1,130: 2,000 busy cores, or 2,900 at 70%
utilization. That is 1,240 gateway threads, or **155 gateways of 8 cores**, and under 3 cores for each of 600 nodes. It is an
extrapolation from 18 nodes on loopback: encryption, and the fewer messages per wake-up among 600 nodes, add to it.
