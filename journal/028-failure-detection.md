# Failure detection: silence on the leader's own running time

## Problem

Repair must be running `out_timeout` after a failure, even if the leader dies with the node. But a pause of the leader, of
a switch or of the whole cluster must rebuild nothing. With `out_timeout = "2s"` and pauses of 5 s, a plain timeout
cannot do both.

## Decisions

These were reasoned and then tested in the simulator. No alternative was measured.

- **The detector has its own clock.** Each 50 ms tick adds at most 100 ms, and nothing while the leader is cut off. A
  paused or overloaded leader therefore detects late instead of wrongly.
- **Down and out use different evidence.** A new leader declares a node down only from silence that it observed. Once the
  node is down, the time without a leader counts towards `out_timeout`. With a node and the leader killed together, the
  repair epoch reaches the nodes within 2.2 s.
- **Down comes at half of `out_timeout` at the latest.** Nodes that fail together are then all counted before the first
  can go out.
- **A mass failure delays repair, and restarts the timeout while it lasts.** Without the restart, the last nodes to return
  would go out at the moment when the count falls below the threshold. The threshold of 2 nodes and 15% is a judgment: it
  must cover the two failures that the store promises to survive, and it stays below one rack of a small cluster.
- **A member is replaced while five others are synced.** The first rule asked for six, on the argument that with five no
  shard can be rebuilt. That was wrong for a write made while two members were down: its sixth shard is on a substitute.
  With two further losses such a stripe stayed readable at zero redundancy and was never repaired
  (`WriteWithTwoNodesDownSurvivesTheLossOfTwoMore`). A replaced node that returns is still found as an earlier holder.

## A second process with the same node id

The first version refused a new process while the old one's connection to the leader was open. A new leader knows no
connections, so a misconfigured duplicate could take the id at any failover, and its disks would count as emptied. The
rule now uses only the map: while the node is up, a new process must share its address or one of its disks.
