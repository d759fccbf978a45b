# The tail at the disks

## Problem

`node-loss.toml` had a stripe-read p99 of 7.0-7.6 ms during repair, and so had `dmclock-select` ([293](293-headline-of-0.4.0.md)).
The aim was 6 ms at 10.6 GB/s.

## Where the time goes

Throwaway histograms in the processes, in steady repair. Real processes at size scale 256 on 32 cores of host B
([302](302-batch-interval.md)), the slower of the two kinds. Times in ms.

| Part of a stripe read | Mean | p99 |
|---|---|---|
| Client to gateway and back, with the waits for a pass and for its flush | 0.45 | |
| Lookup, until the slowest of nine replies | 1.11 | 1.91 |
| Shard reads, until the slowest of six | 3.41 | 5.21 |
| - One shard's wait at its disk | 0.91 | 2.53 |
| - Its service | 0.94 | |
| - From its end to the node's next pass | 0.18 | 0.50 |
| A gateway's pass: input 0.13, timers 0.08, sends 0.18 | 0.42 | 0.66 |
| A node's period, with 0.04 to wake up | 0.30 | 0.48 |
| A repair slice | 2.04 | 4.43 |

Admission takes under 0.01 ms. The p99 is about 2.3 ms of hops, 0.9 ms of service and 4 ms at the sixth-best disk.
[451](451-batching-and-the-tail.md) is about the hops.

## Options, in a model

A throwaway queue model like that of [16](016-wait-forecast.md), with the passes of gateways and nodes, prefetches and merged
reads. It has 6.57 ms at 10.85 GB/s for the old rules, and 5.0 ms without repair. Shorter slices alone trade 0.4 ms for 1 GB/s,
so a row gains only what it has beyond that.

| Change to the old rules | Stripe p99; small reads' p99; writes' p99 | Repair, GB/s |
|---|---|---|
| None | 6.57; 6.82; 7.36 | 10.85 |
| Every request queues from its start | 6.44; 6.83; 7.29 | 10.85 |
| **Only stripe reads do** | 6.27; 6.86; 7.49 | 10.84 |
| **No long slice until an announced read can no longer arrive** | 6.35; 5.35; 7.19 | 10.32 |
| **Both, and the short slice is longer by a lead time** | **6.13; 6.05; 7.36** | **10.59** |

| Added to the last row | Stripe p99; p99.9 | Repair | Verdict |
|---|---|---|---|
| Nothing | 6.13; 6.61 | 10.59 | |
| One deadline per stripe, from its longest quote, so that shards with slack yield | 6.45; 7.19 | 10.59 | Quotes are too inexact to give slack away. |
| IODA: long slices only on three nodes at a time, in turn | 5.92; 8.18 | 9.86 | No gain at equal rate. With one node: 5.96; 8.90 at 10.10. |
| IODA, with almost no repair outside the window | 5.45; 8.08 | 3.91 | 17 nodes give it 3/17 of the time. |
| A seventh read if the sixth quote is long | 6.05; 6.50 | 9.71 | It costs 3% of the disks. |
| The disk idles while I/O is announced | 6.07; 6.54 | 10.45 | No gain at equal rate. |
| Shorter slices on hot disks | 6.06; 6.54 | 10.50 | Too little. |
| Announcements matched with their reads | 6.15; 6.64 | 10.59 | No gain. |
| Prefer a disk that already has a read of the shard | 6.11; 6.56 | 10.71 | 0.07 ms; not built. |
| One round trip: a prefetched shard is sent without a claim | 6.12; 6.59 | 10.59 | See below. |
| One round trip: the six data shards, without quotes | 11.05; 13.93 | 10.73 | The choice of disks is worth five round trips. |

I expected most from the common deadline and from IODA. The choice of six disks out of nine is already spent on queues, and up
to half of the stripes lack a member, so there is none left to hide slices behind.

A true one-round-trip read gains nothing, because a claim arrives before a prefetched shard is read. It would save one of a
request's 21 messages, and the gateway would get data before it has a buffer. So the protocol and its models are unchanged.

The gate was a bug more than a policy. A long slice could start once the announced cost had decayed to a fifth of an I/O. That
takes 1.8 lead times for a stripe and almost none for a small read, while one lookup in a hundred takes 2.6. Those reads had
chosen the disk and then waited for 4.4 ms. With a gate of 1.5 lead times the model's p99 is 7.4 ms.

## Real processes

Host B, `node-loss.toml` cut to 17 s with the kill at 3 s, size scale 256, one run each, all promises held. Each row adds one change.

| | Stripe p50, p99, p99.9 | Small reads' p99 | Writes' p99 | Repair, GB/s |
|---|---|---|---|---|
| Before | 4.98, 7.3, 9.3 | 7.30 | 8.1 | 10.78 |
| A gate of 2 lead times | 4.66, 6.9, 8.4 | 5.78 | 7.8 | 10.56 |
| The head start | 4.36, 6.4, 9.4 | 6.30 | 7.9 | 10.56 |
| Late replies ([451](451-batching-and-the-tail.md)) | 4.31, 6.2, 8.4 | 6.21 | 7.8 | 10.56 |
| Replies first, a gate of 2.7, and slices of 352 or 704 KiB | 4.23, 6.1, 7.2 | 6.14 | 7.7 | 10.48 |

The host's speed drifted by 4% between runs, which is up to 0.3 ms of the p99: the first row had a slow spell, and a run with
"replies first" alone, in another, had 6.6 ms. The gate is now 2.5.

[16](016-wait-forecast.md) left out a priority for stripe reads, because small reads paid for it. The gate gives them 1.5 ms, and
the head start takes back 0.5. It is bounded, and applies only to a queue that is short enough to be served in order of arrival.
A forced slice, with tenants waiting, keeps its old length: with it lengthened too, one `sold-out` seed was 4% over its latency bound.

The simulator's lookups take 0.15 ms, so there the changes move the p99 only from 3.6 to 3.5 ms.
