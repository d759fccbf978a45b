# The tail during repair on slow disks

## Problem
With disks 57 times slower than the reference, repair raised the stripe-read p99 2.6 times. On the reference disk it is 1.4.

## Measurements
Simulator, `node-loss-600.toml` cut to 40 nodes and 11 s, without limits, size scale 1,024, one run each. A shard's read takes 53 ms
and a slice 103 ms.

| | p99 before, ms | p99 during repair, ms | Repair, MB/s |
|---|---|---|---|
| Arrival order up to a backlog of 8 ms | 156 | 444 | 37.8 |
| The same, with slices of 128 KiB | 156 | 331 | 26.5 |
| The same, with a ceiling of 25% | 156 | 357 | 21.2 |
| Priority first, the rest in arrival order | 149 | 395 | 34.7 |
| **Arrival order up to 4 I/O times** | 124 | 305 | 37.6 |
| The same, with a floor bucket of three slices | 124 | 291 | 36.5 |
| Arrival order up to 8 or 16 I/O times | 120 | 269 | 36.5 |
| 16, with slices of 128 KiB | 120 | 233 | 25.9 |

I had guessed the floor's bucket, which is shallower than one slice here. The cause was another constant in milliseconds: 8 ms is less
than one I/O, so the arrival order of [2](002-repair-in-idle-gaps.md) never applied, and requests without priority were overtaken
behind every slice.

## Decision
The bound is 8 ms or 4 I/O times (653a597). With 8, a slice and the backlog would exceed the ten I/O times that `reservation` allows.

The p99 falls by 31%, but so does the one before the fault, and **the ratio is still 2.5**. What bounds it is the slice: if repair
fills every gap, the sixth of nine disks has most of one left, and that alone is the 0.5 times that a ratio of 1.5 allows. No row reaches it.
