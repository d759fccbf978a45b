# Rolled-back volumes: designs and measurements

## Problem
In 0.6.0, write counts decided whether a volume was current. If they missed a rollback, a merge could abandon an acknowledged record.
Using an old volume meant removing the current one.

## Design
Stored confirmations alone were not enough (`spec/rollback.pml`). Five old volumes still erased a newer key or revived a deleted one, and a crash loses
the last confirmations. So members also store their voted epochs. A replaced volume is refused, and `tierq node import` adds its data.
A writer confirms to five members before its reply. That costs five one-way messages and a second write of each record; the CPU time was not measured.

## The wait at a cold start
[1610](1610-late-holders-and-late-imports.md) has resolved this.
Simulator, `fault_campaign --part volumes`:

| Design | Seeds | Failed | Cost |
|---|---|---|---|
| 0.6.0, without the import | 1-300 | 65 | |
| Wait until silent members are out, at most 60 s (571c823b) | 1-400 | 0 | A restarted cluster with a dead node serves nothing meanwhile. Six existing tests failed. |
| Wait 2 s for members that are down (12246840) | 100001-102000 | 55 | Seven snapshots that start 3 s before the current volumes return old values. |

The short wait was landed without repeating `RollbackCountTest`, which was a mistake. Its cases with seven or eight snapshots that start first fail.
No holder runs at that time, but nobody has traced whether all stale reads precede a holder's start. In some runs, shards are still missing after the import,
for an unknown reason. Untried: the long wait only if the leader has not heard the members' last processes.

## Each rule by itself
Failed seeds among 1-300 with one rule disabled. The short wait's own failures are included, and were not counted on these seeds.

| Disabled | Failed |
|---|---|
| Only fresh sources decide deletions | 33 |
| Three opposing sources before an abandonment | 13 |
| Any wait at a cold start | 10 |
| Stored confirmations | 6, so the campaign does not show their gain; the model does |

## Witnesses stay
No merge finds a record whose holders were all rolled back, and 0.6.0 detects that by counts. Without the witnesses' query, the two `WitnessTest` cases that
finished failed. Admission shrank from 723 to 432 lines, and the import added 522.

## Real processes, one run each
With seven of nine volumes and etcd restored, 10 of 30 keys were current and 20 got 503. After the imports, all 30 were current.
After a gateway failed with two or three nodes, all 300 acknowledged objects were readable, and so was their listing.
