# Holding down a flapping node

## Problem
A node that paused for 1.5 s every 4 s went down and up without end. On 90 real nodes of 0.6.0 that multiplied the CPU time of all nodes by 9.1,
and no sample of the status was `healthy`. Each heartbeat restarted `out_timeout`, so its slots never moved either.

## Options
Only the last was built.

| Design | Assessment |
|---|---|
| Keep the node up, and move its slots as for a node that is cut off | Every outage still makes two epochs, and gateways keep sending it shards. |
| Stop its process after five outages | It needs an operator to return, also when a second fault makes it valuable. |
| Count restarts too | A registration changes the group epochs whether or not the node is up, so that saves little. An operator's restart after a fix would wait. |
| Hold it down while it is the only fault (chosen) | See docs/developers/control-plane.md, "Nodes". |

Three rules keep the hold from costing availability or a needless repair:

- A node that is down still votes, because commits and lookups ask every member that responds. It lacks only new shards and a lease.
- Any other fault ends the hold, unless the node has no slots any more. Without that exception, each reboot elsewhere would return slots to it.
- It goes out only during an outage. A node that has become stable is never rebuilt, although its hold time can exceed `out_timeout`.

Five free outages leave `RestartsAndFlappingCauseNoRebuild` as it was.

## Evidence
In the simulator, on 90 nodes, four outages make 8 epochs. The next four make 3, and later ones none. `FlapDamperTest` has a test for each rule.

## Limits
- The first five outages cost their merges, so the hold alone does not bound the CPU time. [1672](1672-merges-of-a-nodes-own-groups.md) reduces those.
- The status is not `healthy` while the node is held or out. That is intended: it names the node, and the groups are whole after the repair.
- The count is in the leader's memory, so a new leader allows five more outages. Two nodes that flap end each other's holds.
