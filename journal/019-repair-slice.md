# The length of a repair slice

## Problem

Repair already takes nearly all idle disk time: 33.7% of a possible 34.7%. Its rate can only rise with longer slices, which
pay fewer seeks. At 256 KiB it was 1.8 times the tuned dmClock's, which uses 512 KiB. But a slice cannot be interrupted, so
it adds to the tail.

## Options, in the queue model

The model of [journal 16](016-wait-forecast.md) with quotes 0.7 ms old. Times are at the disks only, where the p99 without
repair is 2.8 ms. All repaired shards are long.

| Slices | Stripe-read p99, ms | Repair, GB/s |
|---|---|---|
| 256 KiB | 3.8 | 10.2 |
| 416 KiB | 4.8 | 11.4 |
| 512 KiB | 4.9 | 11.8 |
| 1 MiB | 7.6 | 12.8 |
| 512 KiB, and the disk idles while much I/O is announced | 4.9 | 11.7 |
| 512 KiB if no I/O is announced, otherwise 256 KiB | 4.0 | 11.1 |
| **768 KiB if no I/O is announced, otherwise 256 KiB** | **4.3** | **11.7** |
| 1 MiB if no I/O is announced, otherwise 256 KiB | 4.8 | 12.1 |

A long slice hurts the reads that chose the disk before it started. If no lookup has been answered within about two lead
times there are none, and every later lookup sees the slice and can go elsewhere. It then only hurts if four of a stripe's
nine disks are in one. The disks with cold keys end up doing the long slices.

With a fast network nearly every slice qualifies: at 0.12 ms the 768 KiB rule had 4.5 ms against 3.2. So the extension is
six lead times, which is small in the simulator and on slow disks, and at its maximum on real processes.

## On real processes

`node-loss.toml` cut to 13 s at size scale 256, one run each. Part of the repair time goes to small shards here, which
no slice length helps.

| Slices | p99 before the fault | p99 in steady repair | Repair, GB/s |
|---|---|---|---|
| 256 KiB | 5.1 | 6.4 | 9.0 |
| Always longer by three lead times, about 512 KiB | 5.1 | 7.5 | 10.1 |
| **Longer by six lead times if no I/O is announced** | 5.6 | 6.9 | 9.8 |

The second rule repairs fastest, but its tail is 1.47 times that before the fault, against 1.23.

## Rounding

Dividing what is left into equal slices wastes part of an extension: with 800 KiB left, a disk that may serve 768 KiB served
400 KiB, and then paid two more seeks. A slice is now the shortest one that leaves the fewest base slices. Three
alternating runs each of the whole repair, on real processes:

| Slices | Stripe-read p99, ms | Small-read p99, ms | Repair, GB/s |
|---|---|---|---|
| Equal | 6.79-6.88 | 6.44-6.56 | 10.44-10.51 |
| **Fewest** | 6.81-6.97 | 6.82-6.95 | 10.56-10.59 |

I expected 2% and got 1%, and small reads pay 6% for it, because they choose among only four disks. I kept it because the
target is the stripe-read p99 beside the repair rate. It is a close call, and the equal rule is in commit 8329613.
