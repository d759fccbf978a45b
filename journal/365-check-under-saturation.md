# The independent check under saturation

**Problem.** [The third check](180-third-independent-check.md) never filled the disks, had no competing tenants, read no metrics
and made no operator's mistakes. It was extended without reading the product's source. Figures are from real processes with
real bytes and 12 nodes, unless marked.

## Decisions

- boto3 cannot saturate the disks. A small asyncio client can, if they take 10 ms: 24 of them serve 2,400 units per second.
- A closed loop slows down with the cluster and hides a shortfall. So each reserved tenant also sends at least its reserved
  rate, and requests that are outstanding at a window's start are owed. The allowance of `limit` lost its four-stripe term.
- Capacity and the part of each tier that fits are computed from the recorded faults, never from the status.
- With `--policy fifo`, `reservation`, `weight`, `isolation`, `shedding` and `repair_floor` break, so they can fail.

Two rules were relaxed after a failure. Demand that was refused just before a pause of every gateway was counted as owed
during the pause, which was a mistake of the check. And 0.3% to 1% of contended conditional puts get a 503 with an unknown
outcome. That is now documented, and excused only if a plain write of the key overlaps the put.

## Runs

No run lost a write, or returned wrong bytes, a wrong listing or a history that is not linearizable. "Shared" is a machine
with a load average of 50 to 90; the others are idle virtual machines. The first five runs precede the sequencers.

| Commit | Run | Broken |
|---|---|---|
| 884f911 | `slow-disks`, shared | `isolation` after a pause; two reads passed their deadline |
| 884f911, 2aa042e | `operator`, seeds 1 and 2, shared | Seed 1: `limit` by the four-stripe term, and the conditional 503 |
| ef4c05c | `full`, shared | The same two |
| ef4c05c | `scarce-cpu`, shared | `limit`, `reservation`, `weight`, `isolation`, `overload` |
| 88a738f, c70fff3, 82cc7ae | `slow-disks`, the first shared | `shedding`; `isolation` in 137, 98 and 2 of about 440 windows |
| 9310608 | `slow-disks` | `shedding` |
| 1b8e653 | `full`, shared | One put was refused for CPU time after 12 ms |
| 82cc7ae | `full` | none |
| 9310608 | `full`, on 4 cores | `reservation` in 3 windows |
| c70fff3, 9310608 | `operator`, seeds 3 and 4 | none |
| 9310608 | `operator`, seed 5, twice | Finding 1 stopped both. The second was then changed by hand, and not checked. |
| c70fff3 | `scarce-cpu` | `reservation`, `weight`, `isolation`, `overload` |
| bee69d9, 9310608 | `scarce-cpu` | Findings 4 and 5; in the first also `repair_floor`, for waits such as one of 18 ms |
| c70fff3, 9310608 | 12 machines of 2 cores, saturated | Findings 3 and 6; in the first, disks 93.6% busy under packet loss |
| bee69d9 | 12 machines, default disks | none |
| c70fff3 | Soak, 212 faults | Finding 7 |

The separate machines had power losses of one, two and twice of all, empty disks, partitions in one and both directions,
and 22 s of 5 to 8 ms of delay with 1% loss. Their tunnelled network kept the gateways' machines about 90% busy.

## Findings that remain

1. If five of 12 nodes are declared empty, groups that had all five stay unavailable, contrary to `docs/developers/failures.md`. Two
   returning volumes did not help, and a third made every group whole. It needs no load, and 884f911 does it too.
2. With gold at 72% of the capacity, silver lacks 4% to 6% of the capacity while earlier classes, mostly bronze, get 5% to 6%.
   The bound is 3%. A silver tenant whose limit equals its reservation keeps more than its tier.
3. Such a tenant is also 1% to 3% short when nodes are cut off. After a power loss of all, it got nothing for 6 s, in both
   runs, until just after a node with a new disk had caught up. That its sequencer was there is a guess.
4. With the cluster on one core, a tenant at 58% of its reservation has a p99 of 361 to 834 ms, against 4 ms alone, and is up
   to 5% short. Spare service per weight differs fourfold, and the status stays `ok`.
5. There, 10 to 30 reads that were sent to one gateway a few seconds after a pause of all gateways failed after 10 s.
6. On separate machines, the start of the saturating load raises that tenant's p99 to 89 and 136 ms, against bounds of 78 and 67.
   It is up to 0.5% short in a few windows.
7. In the soak, a node's memory grew from 60 to 66 MB and its open files from 70 to 81 between the last two thirds, with
   constant stored bytes. The bound is 10%. By sixths of the run, its open files were 55, 63, 68, 73, 79 and 82, which looks
   like a leak, and its memory 48, 55, 58, 61, 66 and 66 MB.
8. After a plain power loss, gateways say for 3 s that the controllers' state awaits a recovery.

## Five new scenarios

| Scenario | Simulator, 9310608 | Real processes, 9310608 |
|---|---|---|
| `night-backup` | held | held, at c70fff3 |
| `crawler-storm` | held | Inconclusive: the clients did not keep up, and 230 attempts got no reply in 250 ms |
| `flapping-node` | `reservation`, by 2.2% | `reservation`, by 1.7%. The earlier policy held it in the simulator, and broke `limit`. |
| `tier-swap` | held | The checker judged a status from before the run; 7e84603 addresses that, and was not run here |
| `wide-front` | `weight`: disks 71% busy after nine empty nodes join | `weight`: a light tenant is 13% to 17% short |
