# The third independent check

**Problem.** Since [the second check](061-second-independent-check.md), shards are sent without copies, the MD5s of concurrent uploads are
computed together, garbage is collected soon after restarts, repair restores stripes in parallel, writes route around late
disks, sends are paced, and admission changed. The check was repeated without reading the product's source. All figures
are from real processes on virtual machines.

## Changes to the check

No check was loosened, and the default load is unchanged.

- An ETag was compared only when its object was read or listed. `upload_etags` compares that of every response to a put,
  a part and a completion.
- 18 threads on three gateways rarely have many large uploads at one gateway. `--burst-processes 3` ("bursts" below) starts
  36 uploads of 0 B to 6.5 MiB at one gateway every 3 s, 8% of them multipart. A client cannot see how many MD5s were
  computed together.

## Runs

One machine: `--schedule full` on 8 cores. Separate machines: 12 of 4 cores and a tunnelled network, laid out as in
[60](060-independent-check.md), with `collection_delay = "5s"` and `sweep_interval = "30s"`. Each run began with empty disks
and was read back with two more nodes down. These are all the runs.

| Commit | Form | Seed | boto3 | Bursts | Requests | Acknowledged writes | ETags of uploads | Broken |
|---|---|---|---|---|---|---|---|---|
| a22c3c6 | One machine | 101 | 1.26 | no | 58,960 | 24,092 | 21,320 | none |
| a22c3c6 | One machine | 102 | 1.43 | yes | 55,738 | 22,993 | 20,761 | none |
| a22c3c6 | One machine | 103 | 1.26 | yes | 55,818 | 23,018 | 21,063 | none |
| a22c3c6 | One machine | 104 | 1.43 | no | 57,143 | 23,365 | 20,723 | none |
| a22c3c6 | Separate, J | 111 | 1.43 | yes | 111,973 | 44,953 | 40,441 | none |
| 7a800e8 | One machine | 201 | 1.26 | no | 64,643 | 26,614 | 23,426 | none |
| 7a800e8 | One machine | 202 | 1.43 | yes | 44,413 | 18,243 | 16,917 | none |
| 7a800e8 | One machine | 203 | 1.26 | yes | 61,399 | 25,280 | 22,749 | none |
| 7a800e8 | One machine | 204 | 1.43 | no | 42,811 | 17,666 | 15,813 | none |
| 7a800e8 | Separate, K | 211 | 1.43 | yes | 92,314 | 36,679 | 33,288 | none |
| 7a800e8 | Separate, L | 212 | 1.43 | yes | 36,330 | 14,722 | 13,480 | `answered` and `no_unexcused_failure` (one GET) |

J and K had these faults in order, on different machines: power loss of two; two partitioned for 22 s, one with a controller;
two that cannot send (J) or receive (K); power loss of a controller's and a gateway's machine; two old disks; two empty disks,
and a power loss of all during their repair; five partitioned; one disk capped at 100 IOPS; a gateway's machine paused for 5 s;
power loss of all (in K with another capped disk), and again 6 to 7 s after the restart.

L had 1% packet loss with 2 to 7 ms of delay and reordering for 18 s; then all disks capped at 400 IOPS, with two empty disks
and a power loss of all.

## Finding

In L, one GET to a live gateway was disconnected after 18 ms, 1.7 s after the packet loss ended. It was its process's sixth
concurrent request to that gateway, so it took the connection at the bottom of the pool's stack. The process last had six
19.86 s earlier, measured at the client and under packet loss; the gateway's idle time starts earlier. That fits the race with
the 20 s idle timeout of [97](097-stale-connections.md). It is inferred from the times, without a packet capture. The run was not repeated.

## Observations

- No process exited without a fault.
- The slowest request without an excuse took 1.04 s on one machine, 1.96 s in J, 3.22 s in K and 3.98 s in L.
- The worst window of `reservation` was at 100% of what was owed in J, K, L and seed 202, so the check passed without a margin.
- In J and L, the status briefly showed one or two groups with 3 missing shards while two nodes were repaired, as in finding 3 of the second check.

## Not checked

`repair_floor`, `degraded`, `weight` and `overload`; reservations against saturating tenants; TLS; clock changes; full disks;
data written by 0.2.0; clients other than boto3; processors without AVX-512. The soak was not repeated, so these runs show
that garbage collection removed no live data, but not that it frees space sooner.
