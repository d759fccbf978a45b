# Map distribution: long polls, a compact snapshot, paced replies

## Problem

Requests to a changed group wait until gateway and members agree on its epoch, so a change must spread fast. At 1,000
nodes the map has 133,334 groups, and all nodes need it at the same moment, when the groups are created.

## Design

One mechanism (`control/feed.h`) serves the map from controllers, the map between peers, and the tenants: deltas if the
reader is within the last 1 MiB of them, and otherwise a snapshot in chunks. The snapshot omits what a group shares with
its state at creation, which makes it 3.7 MB instead of 8.9 MB. Sending only a seed and letting every node compute the
groups would be smaller still. It was not built, because it makes the placement algorithm part of the wire protocol.

## A wrong guess: small chunks are enough

The first version answered every poll at once, with chunks of 128 KiB. The simulator showed nothing, since handling an
event takes no time there. On real processes, the leader copied up to 128 MB per event-loop pass and stopped renewing.

| 1,000 real node processes, shared 32-core machine | Settled after | Failovers during the start | Nodes wrongly marked down |
|---|---|---|---|
| Answer every poll at once (one run) | 16.3 s | 2 | hundreds |
| 512 KiB per pass, furthest download first (four runs) | 6.9-9.0 s | 0 | 0 |

The two parts of the change were not measured apart. The order is meant to make the nodes finish one after another, so
that they do not all decode the map in the same second.

Pacing has a cost. The delta of a lost node is about 90 KB, and took 55 ms to reach all 1,000 nodes without pacing (one
run), against 86, 88 and 121 ms with it, and 620 ms in a run beside a parallel build. A node that meets a newer epoch
meanwhile gets it from its peer. The next gain would be to send only the changed slot of a group instead of all nine.

Idle, the 1,000 nodes and five controllers use 0.60-0.66 cores for four heartbeats and one poll per node and second.

## Found by tests

- A restarted node waited a whole heartbeat interval if its first map was a cached snapshot from before its predecessor's
  registration. It now sends a heartbeat as soon as it has seen that registration.
- A node that could send but not receive stayed up for ever with an old map. It now falls silent after 3 s without a reply.
