# A partition during a planned drain gave stale reads

## How it showed
Two independent checks, of the operator's tools and of the core, drained six or seven running nodes, and then cut them off with a gateway. After `out_timeout`,
the other gateway acknowledged writes, and up to 441 of 600 GETs on the old side returned overwritten values.

## Cause
`draining` meant both "retire this node" and "this node is lost for good". The planner rebuilt the groups from three survivors, while the old members were still a read
quorum. Version 0.5.0 waited for `mass_failure_timeout` first, and journal 725 removed that wait.

## Fix
The controllers' state lists the nodes that were drained while they were down, and drops a node when it is up again. Only those count as given up. A recovery empties the list.
A flag in the map lost, because nodes of 0.5.0 could not decode it. Undoing journal 725 would only have delayed the split.

The independent check of my first version found two faults:

| Fault | Fix |
|---|---|
| The list was a new field of the log, so one such drain stopped the controllers of 0.5.0 during an upgrade. | It is stored in the maintenance table. |
| A drain just after a node's stop or an election gave nothing up, because the map still had the node as up. | A drain waits until the node sends a heartbeat or is down. |

## What remains
An operator who drains nodes during their partition declares them lost, and gets the same split (`KnownIssueDrain`). Only a lease would fence them: a member would stop voting
when it has heard from neither a leader nor six other members, and a salvage would wait for that. I did not build it, because it would make every read depend on clocks and on new traffic between the nodes.

## Cost
If five nodes die during their drain, it must be repeated. The drain of a running node waits for one more heartbeat.

## Tests
`PartitionedDrainTest` fails without the fix, and `DrainedLossTest.DrainDirectlyAfter*` with my first version. Two tests of `ControlStateTest` check the list and the encoding.
