# Probe, fast reject or tied requests

## Problem

A stripe read should use the six least loaded of nine disks. The [probe](012-read-path.md) asks four more members than the
record lookup needs. Two other designs avoid that. Commit `aa0132b` has all three, selected by environment variables.

| Design | How it works | Calls per stripe read |
|---|---|---|
| Probe | Nine members quote their waits with the record. | 9 + 6 |
| Fast reject | Five members give the record. Six random disks get the read, and refuse it if their wait is over a threshold. The read then goes to another. | 5 + 6, and one per refusal |
| Tied requests | Five members give the record. Eight or nine disks get the read, and report when it starts. After six starts the gateway cancels the rest. | 5 + 16 to 18, and the cancellations |

## Measurements

`node-loss.toml` cut to 10-13 s at size scale 256, one run each. Latency is of stripe reads in steady repair, in ms.

| Design | Simulator: p50, p99, p99.9 | Repair, GB/s | Real processes: p50, p99, p99.9 | Repair, GB/s | CPU, µs |
|---|---|---|---|---|---|
| **Probe** | 2.7, 3.7, 4.0 | 8.8 | 3.9, 5.5, 6.2 | 9.0 | 239 |
| Fast reject over 1.5 ms | 3.1, 5.4, 6.6 | 8.7 | 4.0, 6.5, 10.8 | 9.0 | 236 |
| Fast reject over 2.2 ms | 3.3, 4.9, 6.2 | 8.7 | | | |
| Tied, 8 disks | 3.0, 4.1, 5.8 | 7.5 | See below | 7.8 | 262 |
| Tied, 9 disks | 2.8, 3.8, 13.5 | 7.0 | | | |

## Choice

The probe has the shortest tail and costs 1% more CPU than the fast reject. Its four extra calls travel in packets that
are sent anyway, and the cost is per packet.

The fast reject's tail is its redirected reads, which pay another round trip and then take any disk. Its best threshold
also depends on the slice and the load.

Tied requests choose with the freshest information, but a cancellation takes a round trip, and disks start the extra reads
meanwhile. Even with the simulator's 0.1 ms that wasted 5-6% of all disk time, all of it taken from repair. On real
processes the run also fell into the [saturation](033-saturation-after-a-stall.md) that a stall could then cause, so its
latencies say nothing about tied requests.
