# Old snapshots are admitted after a loss of etcd

This is open.

## How it showed
An independent check of the operator's tools restored snapshots of seven of twelve volumes, lost etcd, and ran `tierq recover`. All seven were admitted, although a group's
third must wait. In my repetition, 187 of 200 overwritten objects were current and 13 got 503. None was stale, and the status was `critical`.

## Cause
Only etcd has the nodes' write counts (journal 740). Writes while no controller leads are missed for the same reason.

## The first attempt
Each node sent its count, every 250 ms, to the next member of its first group, which stored it. A starting node asked those members before its first heartbeat, and the leader
took a higher count of the node's last process as proof of an older copy. On real processes, five of the seven snapshots then waited, and so they did in the simulator after writes without a leader.

I tested it only together with the attempt of journal 1081. Seeds 1 to 60 of the fault campaign passed, but six simulated scheduling tests failed: in one a reservation was
1.3% short, and in three a margin of the weights fell. I have not found out which change caused that, so neither is included.

## The second attempt
The counts alone, sent at that rate only while no controller answers, and otherwise once a minute. On real processes I restored snapshots of four of nine volumes, after writes
without a leader and after the loss of etcd. Without the change, all four were admitted and none of 40 overwritten objects could be read. With it two waited, and with their current
volumes all 40 were current. Six kills of all processes and an upgrade from 0.5.0 refused no volume, and 300 fresh seeds of the fault campaign passed.

But the question to the other members changes the timing of every restart, and two scheduling tests with restarts failed only with it. In `SequencerOutage` the reserved rate was
1.091 times the reservation, above the bound of 1.08, and in `DoubleDipSize` a margin of the weights fell from -1.967 to -2.513. I have not traced either, so it is not included.

## What no fix can cover
If seven members have snapshots, the other two are down, and no controller has seen the later writes, every running process has the state of a history without those
writes. The cluster must serve in that history, because only two nodes are down. The attempt also left the last 250 ms to 2 s open, which counts in the commits might close.

## Test
`KnownIssueAdmission.SnapshotFromAfterTheLastLeaderWaitsAsAGroupsThird` shows the missing counts, by writes without a leader.
