# CPU from the disk to the client

## Problem

The reference mix through S3 cost 700-850 µs per request with four gateway threads, against an aim of 450, and only the
small GET was 1.5 times as fast as MinIO's ([323](323-gateway-threads.md)). All figures are from real processes at size
scale 1: nine nodes without a disk model on tmpfs, one gateway of four threads, and 32 connections, on 8 cores.

## Method

The machine had a load average of 40-110, and simultaneous runs of one build differed by 8%. So the clusters of a comparison
stayed up together, and took turns in phases of 0.4 s. The figures are medians of 5 to 7 phases. Two clusters of one build
then differ by up to 6%, mostly by 2%. Compare only within a row.

## Profile and roofline

A GET of 512 KiB in 0.4.0, in µs, with the kernel, on the loaded machine:

| Nodes | 938 | Gateway | 1,057 |
|---|---|---|---|
| `sendfile`, of which BBR's timers | 362, 127 | The send to the client | 217 |
| User space, for 15 calls | 325 | User space, without the next two | 230 |
| Sleeping and waking | 136 | Copies and zeroing | 117 |
| Other socket calls | 107 | Decoding and CRC | 80 |
| | | Receives | 185 |
| | | Sends to nodes; sleeping and waking | 137; 85 |

Per byte, a verified GET needs two kernel copies and a CRC: 112 + 51 + 24 µs here, or 0.36 ns a byte, and 90 µs for
references to tmpfs's 4 KiB pages. Per request, a small GET has 6 calls and costs 275 µs, so a call costs about 40 µs, where
[320](320-real-bytes.md) assumed 10. A process that wakes for one or two messages pays for the wake-up, and then misses every
cache. With the protocol's 6, 12, 18 and 23 calls, **calls alone are 360 µs of the mix**, bytes 75, and the large PUT's hashes
and file writes 55. So 450 µs is below this machine's bound at 32 connections. One gateway thread has fuller passes, and
so a lower bound, but serves half as many large requests (323).

## Changes

µs per request, gateway + nodes.

| Change | Request | Before | After | Decision |
|---|---|---|---|---|
| Reno on loopback sockets | Large GET | 715 + 704; 806 + 796 | 715 + 628; 774 + 697 | Kept |
| A shard is copied once, from its frame into the stripe | Large GET | 843 + 825 | 806 + 796 | Kept; its copies fell from 117 to 67 in the profile |
| Without a disk model, a lookup asks the six data members, so nothing is decoded | Large GET | 674 + 623 | 576 + 556 | Kept |
| The header does not count against a step of 256 KiB: two sends, not three | Large GET | 591 + 550 | 558 + 517 | Kept; within the noise |
| Two or three MD5s interleaved in general registers | 512 KiB, alone | 804, 817 | 382, 300 | Kept; a large PUT's gateway fell from 1,950 to 1,799, other commits included |
| Steps of 512 KiB | Large GET | 558 + 517 | 548 + 520 | No |
| A shard's last bytes sent at once; the same without `TCP_CORK` | Large GET | 774 + 697 | 775 + 715; 765 + 733 | No |
| Huge pages for a logic thread's first 32 MiB (53acebc) | Large GET, PUT | 739 + 658, 2,290 + 3,028 | 740 + 652, 2,233 + 2,920 | Removed |
| Huge pages for the whole heap | Large GET | 715 + 704 | 676 + 639 | No: under a backlog, their faults took a quarter of a gateway |
| Huge pages for the program's text | Small GET | 132 + 143 | 136 + 141 | No |
| A LIFO cache before mimalloc; tcmalloc | Small PUT | 274 + 797 | 283 + 835; 294 + 875 | No |
| No batch interval in the gateway; in nodes too; 600 µs in nodes | Small GET | 127 + 139 | 156 + 168; 167 + 162; 149 + 134 | No |
| **All that was kept**, against 0.4.0 | Large GET, PUT | 727 + 720, 2,154 + 2,761 | 576 + 556, 1,930 + 2,475 | |

- **Reno was rejected twice** ([13](013-cpu-per-request.md), 320), on small frames and on the mix. BBR sets a timer for the
  second packet of a shard, and on a virtual machine that is an exit to the host. Other addresses keep the system's choice.
- **A disk without a model still quoted waits**, from announced reads, so two shards of six were parity for no reason. It now
  says that it has no wait, and a gateway that has seen that in a read also asks only five members before a write. The cost:
  a slow data member delays a read by the 3 ms until the lookup widens, where it was 0.5 ms. Modeled disks are unaffected.
- **`operator new` has 5-7% of the samples**, so I expected a hotter free list to gain that. It did not.
- **The large GET of 0.4.0 was worse than that of 0.3.0**: 715 + 704 against 474 + 698. The difference is in the gateway,
  which has four threads instead of one and serves 46% more.
- Not built: splicing a node's pages on to the client, which could change after their check; receiving into the stripe, which
  would save the one remaining copy of 35 µs; MD5 and SHA-256 in one loop.

## Result

`benchmarks/s3/compare.sh` with phases of 1.5 s, on 8 cores of an idle machine of an older EPYC model. Requests per second
in three alternating runs, and the ratios.

| | PUT 4 KiB | GET 4 KiB | PUT 512 KiB | GET 512 KiB |
|---|---|---|---|---|
| tierq | 6,321; 5,914; 6,415 | 17,311; 16,505; 16,456 | 1,497; 1,402; 1,433 | 4,570; 4,901; 4,608 |
| Its CPU time, µs | 977; 1,035; 957 | 274; 287; 290 | 3,523; 3,789; 3,743 | 1,201; 1,113; 1,183 |
| MinIO | 4,160; 4,244; 3,983 | 8,748; 8,584; 7,952 | 1,072; 1,029; 1,106 | 3,287; 3,216; 3,423 |
| Ratio | 1.52, 1.39, 1.61 | 1.98, 1.92, 2.07 | 1.40, 1.36, 1.30 | 1.39, 1.52, 1.35 |

The mix costs 671, 667 and 681 µs. **That misses 450, and only the small GET is above 1.5 in every run.** MinIO needs 1.5 to
3.2 times the CPU time, but the client shares the 8 cores and costs both the same.
