# Where the time goes on 600 nodes

## The questions, written before the runs
1. What does a stripe read wait for on 600 nodes: admission, the limit, the network, a thread or a disk? The earlier runs of 0.7.0 did not measure that.
2. Does run B still collapse now that slow peers are not taken for dead, and can every key be read afterwards?
3. After each large change: which promises hold at 31,500, 63,000 and 126,000 requests/s?

One machine cannot say, because it has a twentieth of a core per node. The smallest cluster that gives a node most of a core has 60 storage machines of 8 cores.

## Method
Each of 60 virtual machines is a rack with ten nodes and one or two gateways of one thread. Three more have etcd and a controller, and five make the load: the 3,000 tenants of `huvela.toml`, each spread over all gateways, on the native protocol at size scale 256, with encryption.
The disks are modeled, on tmpfs, and slowed so that the tenants use 60% of them. One node is killed at second 20 of 60. `benchmarks/scale_out/run.sh load huvela` has the same settings; these runs used a variant of it that also sampled each process once a second.

| Run | Requests/s | I/O time | Gateways |
|---|---|---|---|
| D | 31,500 | 32 ms | 60 |
| B | 63,000 | 16 ms | 120 |
| A | 126,000 | 8 ms | 120 |

The programs had the trace of 1ef19d65, which prints the phases of every fourth stripe read. It is reverted, because the product needs no such output. A TCP echo between the machines measured the bare network beside the load.
**Each row is one run, and each set of machines was different.** Their hosts withheld a median of 0.6 to 1.3 of a machine's cores, and 4 to 5 from the worst. Set 4 was the slowest. All runs together took 424 core-hours.

## The limit is packets
The machines' network is a tunnel in user space. No node's thread was the bound, but the echo's round trip followed the TCP segments of all machines, which include the tunnel's own:

| Segments per second | 1 million | 3.6 million | 5.8 million | 7.5 million | 8 million |
|---|---|---|---|---|---|
| Median round trip | 2 ms | 5 ms | 20 ms | 48-79 ms | 2 s |

That is about 40,000 packets per second and machine, at an estimated 3.2 segments per packet. A machine that loses half of its cores saturates at about run B's rate. The hardware therefore carries about 115,000 requests/s of today's protocol, and its slowest machines half of that.
A stripe read needs at least one I/O and two idle round trips: 64 ms in D, and 34 ms in B. Repair needs 10.5 s: 3 s until the node is out, and its bytes in the 39% of disk time that tenants leave.

## All runs
| Run | Commit | Set | Goodput | Calls | Stripe p99 before the loss; during repair, ms | Full redundancy | Broken |
|---|---|---|---|---|---|---|---|
| D | 46f6a0cc | 1 | 100% | 17.0 | 1,447; 1,248 | 31.5 s | `reservation` (1,415 tenants), `repair_floor` (14.8%), `degraded` |
| D | adef74e4 | 3 | 100% | 11.8 | 381; 502 | 27.1 s | `reservation` (26), `repair_floor` (14.9%) |
| D | 0f900a02 | 4 | 100% | 11.7 | 678; 824 | 25.6 s | `reservation` (520) |
| Half of D | 0f900a02 | 4 | 100% | 12.4 | 1,058; 2,132 | 29.6 s | `saved`, `answered`, `reservation` (406), `repair_floor`. One machine lost 5.3 cores. |
| B | 0.7.0 | 5 | 36%, and almost none from second 36 | 56.6 | 8,308; failed | Never | All but `limit`. 23 leaders. |
| B | 46f6a0cc | 1 | 36%, and almost none from second 36 | 58.3 | 8,744; failed | 77.8 s | All but `limit`. 11 leaders. |
| B without limits | 57403e89 | 2 | 98% | 13.2 | 3,364; failed | 43.7 s, then missed writes | `answered`, `reservation`, `repair_floor`, `degraded`. 2 leaders. |
| B | adef74e4 | 3 | 100% | 12.6 | 983; 1,421 | 29.8 s | `reservation` (1,461), `repair_floor` (14.8%) |
| B | 0f900a02 | 4 | 99% | 12.4 | 2,139; 11,356 | 27.3 s | `saved`, `answered` (3 attempts), `reservation` (1,808), `repair_floor` (just under 15%), `degraded` |
| **B** | **04b9c103** | 5 | 100% | 11.9 | 559; 967 | 26.2 s | `reservation` (1,200), `repair_floor` (14.9%), `degraded` (it flapped) |
| A | 04b9c103 | 5 | 89% | 13.7 | 8,231; failed | 30.0 s | `answered`, `reservation` (1,996), `repair_floor` (14.8%), `degraded` |

In set 4, a gateway on a stalled machine gave an error when its shortened timeout expired. It now answers busy (eee7a7a0), which has no test, and set 5 was too fast to prove it.

**No run lost data.** Wherever `saved` broke, a request had failed with only one node down. The checker reports a wrong value or a failed read-back in preference to that, and reported none.
That includes 0.7.0's run B, whose earlier run had been stopped with ten keys unread. Its repetition collapsed in the same way, and read every key back after some minutes. The earlier run's data no longer exists, so this is evidence and no proof.

A last run of B paused a third of the machines for 5 s, at second 35. No value was wrong, `limit` held and the leader stayed, but 1,629 requests failed. The median needed 10 s after the pause to return, and refusals went on to the end. The checker did not know of the pause, so its other verdicts say nothing.

## What a stripe read waits for
Mean milliseconds of the reads around the median, and of the slowest 1%, before the loss and inside the gateway. A lookup is all network, apart from the node's thread. The shards take one more such round trip, and the disks.

| | Total | Admission | Lookup | Of that, the node's thread | Shards | Limit |
|---|---|---|---|---|---|---|
| D, 46f6a0cc, median | 320 | 3 | 54 | 3 | 172 | 91 |
| The slowest 1% | 1,736 | 187 | 238 | 4 | 432 | 879 |
| D, adef74e4, median | 155 | 1 | 30 | 2 | 121 | 3 |
| The slowest 1% | 626 | 187 | 72 | 2 | 202 | 166 |
| B, 46f6a0cc, median | 877 | 20 | 102 | 3 | 388 | 367 |
| The slowest 1% | 7,451 | 272 | 320 | 4 | 969 | 5,889 |
| B, 04b9c103, median | 145 | 2 | 48 | 1 | 95 | 1 |
| The slowest 1% | 621 | 105 | 204 | 2 | 266 | 45 |

So reads waited for the limit's quorum writes and for the network, which those writes helped to fill. We had expected threads to matter, and they did not.
The brokers ([2300](2300-brokers-for-limits.md)) removed the first wait. Fewer packets ([2251](2251-reports-follow-the-disks-speed.md), [2320](2320-predicting-unseen-keys.md), [2321](2321-releases-in-the-commit.md), [2382](2382-bare-acknowledgements.md)) shortened the second. Each entry has its gain by itself.

## Repair, and the machines' time
| | D, 46f6a0cc | D, 0f900a02 | B, 04b9c103 |
|---|---|---|---|
| Half of the nodes have restored their shards, from the kill | 19 s | 19 s | 18 s |
| 90% | 25 s | 23 s | 23 s |
| The last slot is whole (the limit is 10.5 s) | 31.5 s | 25.6 s | 26.2 s |
| The last missed write is restored, which is at the end of the load | 40 s | 40 s | 40 s |
| The last tenth of the nodes: bytes; cores withheld, against the others' | 0.9 times; 2.4 against 0.9 | 2.7 times; 1.6 against 1.5 | 0.4 times; 2.4 against 0.8 |
| A machine from second 3 to 20: computing, kernel and sending, withheld, waiting | 13, 24, 13, 50% | 7, 21, 19, 52% | 11, 25, 11, 52% |
| A node's thread: computing, kernel, waiting for a core, otherwise waiting | 5, 3, 4, 89% | 3, 2, 2, 93% | 4, 3, 4, 89% |
| A gateway's thread, likewise | 27, 11, 6, 56% | 12, 9, 3, 75% | 12, 8, 4, 76% |
| Disks: tenants, repair, and the time with repair I/O waiting | 61, 24, 52% | 60, 24, 53% | 60, 23, 49% |
| CPU time of nodes and gateways per request, before the loss | 2.53 ms | 1.56 ms | 1.21 ms |

In D, the last nodes were first those on slow machines, and are now those with the fullest groups. In B, they are the slow machines' nodes, which restore the writes that had avoided them.

## What stands in the way
- **`reservation` on slow machines.** A write takes five round trips, and has ten I/O times. The slowest machines' round trips alone were 30 to 220 ms. No run kept every promise, not even at 15,750 requests/s.
- **Packets.** The data path needs 10.9 calls: five votes, which are the least that is safe ([2323](2323-rounds-that-stay.md)), nine waits and six shards of a stripe, and two commit rounds. Each is two packets, and half of them a bare acknowledgement.
- **`repair_floor` in the tail.** Groups that are finishing average just under 15%, from about 16 s after the kill. The promise breaks if any group is still open 10 s later, and repair ends after about 26 s. The fullest group has two to three times the mean bytes.
- **Retries at a saturated gateway** fill its link with refusals ([2252](2252-a-gateway-bounds-its-work-on-a-saturated-network.md)).
