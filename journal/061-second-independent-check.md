# The second independent check, and the soak

**Problem.** Since [the first check](060-independent-check.md), values of 16 KiB or more moved to a value log, and limit claims
became durable. Neither had seen a power loss, and no run had been long enough to show a leak. All figures are from real
processes on virtual machines with ext4 and a tunnelled network.

## Changes to the check

- 37% of the puts of `mixed` are now 64 KiB or more, and 9% are about one stripe or more.
- `fixed_rate` has a reservation and a limit of 20, so its allowance is four stripe prices: 325 units in a window. It
  peaked at 222 to 306. The earlier formula gave 231, and would have failed most runs. The earlier tenants' bounds are unchanged.
- [97](097-stale-connections.md) made a client empty a gateway's pool after a timeout. That is as strict as before, because the timeout is
  still recorded and no excuse was added. It was not enough: in run D, 3 requests used dead connections to a gateway
  whose pool had seen no timeout yet. A client now empties all its pools, and no later run had such a failure.

## Faults

Separate machines: 12 of 4 cores, laid out as in 60, with `collection_delay = "5s"` and `sweep_interval = "30s"`. Slow disks
are capped at 400 IOPS. Runs E, F, G and I used the data of the run before, so F, G and I also followed an upgrade.

| Run | Commit | Faults under load | Requests | Acknowledged writes | Broken |
|---|---|---|---|---|---|
| One machine, seeds 4 and 5 | dc57efa | `--schedule full` | 125,644 | 51,475 | none |
| One machine, seed 6 | 408b6ea | `--schedule full` | 57,992 | 23,641 | none |
| D | dc57efa | Power loss of all 4 times, and of two 5 times; two old disks; two empty disks; two partitions; a pause; slow disks | 245,804 | 99,290 | `answered` (the 3 above); `no_unexcused_failure` (2 of those, and 5 of finding 1) |
| E | dc57efa | Slow disks; two empty disks; both. Then a power loss of all. | 75,049 | 31,533 | 9 failed requests (finding 1); only the five data checks were read |
| F | 408b6ea | Power loss of all 4 times: twice with slow disks and two nodes returning empty, once of those with two others down; once during a restart | 121,806 | 49,414 | none |
| G | 97ff25e | Two empty disks; 1% loss with delay and reordering; partitions of five and of two | 78,493 | 32,887 | `no_unexcused_failure` (1 of finding 1) |
| H | 0ece6ca | Power loss of all 6 times: with two old disks, during a restart, and with slow disks, two nodes down and two others returning empty | 173,061 | 68,351 | none |
| I | 0aef849 | Two empty disks with slow disks for 39 s; power loss of all 3 times | 68,155 | 27,696 | `no_unexcused_failure` (1 of finding 1) |

No acknowledged write was lost, and no read or listing was wrong. D, F and H were read back after a power loss of two
more machines, and D again after F. The value log is not opened with `O_DIRECT`, so a missing sync would have lost data.

## Soak

Two runs of `audit.py soak` at dc57efa, on 8 cores each, for 30 minutes. They had no `fixed_rate` tenant yet. The ten checks of
the promises held, and no process exited without a fault. **`bounded_resources` is broken in both**, against the 10% that was
chosen before the runs. A pair of figures is the median of the second and of the last third.

| | `collection_delay` 10 s, `sweep_interval` 20 s | Defaults: 60 s and 10 minutes |
|---|---|---|
| Kills and pauses | 199 and 64 | 195 and 61 |
| Requests; acknowledged writes | 497,023; 244,510 | 495,951; 243,186 |
| Bytes put; live at the end | 31.2 GB; 0.45 GB | 31.6 GB; 0.42 GB |
| Stored, with etcd's 0.4 GB | 1.87, 1.91 GB | 6.47, 7.71 GB (**+19%**) |
| Stored on the nodes after an idle restart with 20 s sweeps | 946 MiB | 1,071 MiB, from 7,129 |
| Memory of three nodes, MB | 62, 64; 60, 66 (**+10.1%**); 65, 66 | 67, 69; 68, 64; 66, 73 (**+10.4%**) |
| Memory of a gateway; of a controller, MB | 45, 44; 29, 29 | 44, 46; 29, 29 |
| Open files of a node; a gateway; a controller | 76, 76; 67, 66; 38, 38 | 75, 74; 67, 67; 38, 38 |

- **Stored bytes.** Garbage is collected and not leaked, since both runs end at about the same size. With the defaults, the
  value log follows the sweep: medians over 150 s peak at 6.6, 7.6 and 7.2 GB, with lows of 4.7 and 6.0 GB between. Three sweeps
  are too few to show a level. 60 s of overwrites explain about 1.7 GB. The rest is probably garbage that a killed node
  forgot, which waits for a sweep.
- **Memory.** A node goes from 44 MB to about 63 MB in 15 minutes, and then varies between 59 and 75 MB. The mean of the six
  nodes rose by 3.4% in the last third. Under `tierq load` without faults, at 0ece6ca, nodes went from 38 to 48 MB in 8 minutes
  and 264,000 writes, and still gained about 1 MB a minute. Filling caches would look like that, and so would a slow leak. Only a longer run can tell.
- **etcd** grew steadily from 53 to 87 MB of memory. Its history was compacted, and its database was 4 MB. It had not reached
  its first snapshot (9,409 of 10,000 entries).

## Findings

1. **Requests fail while all nodes are up but slow.** See [62](062-aborted-reads-of-overwritten-objects.md). The truncated GETs are
   fixed. A rare `503` on a write remains.
2. **`cluster up` assumes the default ephemeral ports.** These machines use 16384 to 32767, which overlaps its ports. One
   restart failed with "another program uses port 23748". With 32768 to 60999, three repeats passed.
3. **The status can show more missing shards than there are failed nodes.** With two empty nodes and all twelve up, it showed
   groups with 3 to 5 missing shards, and with slow disks one with 6. They probably count members that are merging after a
   missed commit. F and H lost nothing when two disks were emptied right after slow disks.
4. **Repair is slower after a cold start.** Two empty nodes were rebuilt at about 80 MB/s in F, after a power loss of all, and at 150
   to 260 MB/s in D, E and G. The commits differ too, and the cause was not isolated.
