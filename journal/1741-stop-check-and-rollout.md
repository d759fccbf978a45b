# The stop check, and rollouts

## Problem
The procedure restarted one node at a time behind `status --check`. With reboots of five minutes that is 50 hours for 600 nodes, and any dead
disk in the fleet fails that check. Maintenance counted only nodes that were down, so it let a third member stop while two could not vote yet.

## The judgement
| Question | Decision |
|---|---|
| Which groups count? | Those with a member, a migration source or a possible substitute among the nodes. Others may be in any state. |
| How many members must have their shards? | Seven, although six restore a stripe. A write is acknowledged with eight shards, and the ninth member may not know of it yet. |
| Do shards on substitutes count? | No. The controllers do not know their stripes. Beside a dead node, each rack therefore waits for the previous rack's repair. |
| A node that has just died? | The reply waits for a heartbeat of every node, like a confirmed status. Otherwise the map lags by a second. |
| Two operators? | The check is advice. Maintenance is the lock: the leader judges each request beside all nodes in maintenance, in the order of its log. |
| A rack with three members of a group? | Waiting would never help. The verdict names the nodes that could stop once all members that are up have caught up, and the rollout takes those. |

## The rollout's state
| Option | Result |
|---|---|
| In the controllers' log | Needs the finalization, while the first use of a rollout is the upgrade itself. |
| None: a node is done if it has started since the rollout began | A node that crashed meanwhile would skip its command. |
| A file beside the operator, and progress that the leader only displays | Chosen |

A node is done when its command has succeeded and its boot epoch has risen, because a reboot command returns before the node is down.
Labels reach the command in its environment. Substituting them into the text would let a node's config file run code on the operator's machine.

## Measurements
`benchmarks/fleet/rollout.py`, two runs: 60 real nodes in 10 racks with one of them dead and not repaired, and reboots of 10 s. They took 124 and 116 s. All 29,990 and 36,442 requests of
clients that never retry succeeded with the right bytes.

`fleet_simulation rollout --nodes 600 --racks 40 --disks 1 --groups-per-disk 12 --io-ms 250 --keys 10000 --puts 20 --ceiling 0.15`, one run, beside a dead node and with reboots of 300 s:
12,041 s, which is 3.34 hours and 1 s per rack beyond the reboots. None of 241,774 PUTs failed. It took 45 minutes to simulate, and a run with 100 groups per disk and 130 PUT/s was abandoned as too slow.

That load is light, and the dead node held little, so it was repaired during the first reboot and no rack had to wait. A full node's repair takes 1.3 hours
([473](473-how-long-300-tb-take.md)), during which each rack waits for the previous one's missed shards. If those take half as long as the reboot, that adds about 26 minutes. This is an estimate.

## A mistake
The first version resumed with the next rack that had nodes up. After an interruption the previous rack was still rebooting, and the stop check allows two absent members.
So two racks were down with no spare member. A rollout now waits until it holds no node in maintenance.
