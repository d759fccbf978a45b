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
`benchmarks/fleet/rollout.py`, one run: 60 real nodes in 10 racks with one of them dead and not repaired, and reboots of 10 s. It took 124 s. All 29,990 requests of
clients that never retry succeeded with the right bytes.

## A mistake
The first version resumed with the next rack that had nodes up. After an interruption the previous rack was still rebooting, and the stop check allows two absent members.
So two racks were down with no spare member. A rollout now waits until it holds no node in maintenance.
