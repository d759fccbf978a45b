# Work that does not depend on requests

## Problem
150 nodes without load had used 2.4 cores during a repair, and etcd, reports and map changes were the suspects.

## An idle cluster
Real processes: 20 nodes of 12 modeled disks, with 1,200 groups each, two gateways and no tenant. One run of each version, side by side, on an overloaded machine.
Instructions are those of user code under callgrind, over 22 s. CPU time and wake-ups are from `schedstat`, and the CPU times differ by less than their noise.

| Per second | CPU time, ms, before and after | Wake-ups | Million instructions, before and after |
|---|---|---|---|
| Node | 2.5, 2.4 | 19-21 | 1.16, 0.69 |
| Gateway | 5.4, 6.3 | 91 | 0.40, 0.36 |
| Leading controller | 21, 23 | 210 | Not counted |
| Other controller | 7, 8 | 53 | Not counted |
| etcd member | 54, 60 | 1,400 | Not counted |

So 150 idle nodes take a third of a core, and their wake-ups with cold caches cost far more than their instructions. etcd's cost did not grow from 20 to 40 nodes, and a cluster has three members.

Four times a second, a node scanned all its groups for postponed keys, and twice more for repair jobs. That was a fifth of its samples. It now keeps the set of groups that
have had a missing key or an inventory, and drops a group from it once it is complete. The gateway's gain is the codec's ([1690](1690-cost-per-call.md)).

The heartbeat and the storage report still scan all groups, which is three quarters of the remaining instructions and 8% of the samples. Whether a group is complete depends on
eight fields that many classes write. A missed update would report a group as complete, which the controller acts on, and the gain is 0.02% of a core per node. So the scan stays.

## After a node's loss
100 such nodes with almost no load, sampled with perf for 10 s of the repair of 10 GB, before these changes:

| | Cores | The largest parts |
|---|---|---|
| Nodes | 2.8 | `send` 39%, `epoll_wait` 12%, `recv` 7%, both ends of `CompareRecords` about 10%, `fill_report` 3.6%, maintenance 2.2% |
| Controllers | 0.07 | The status 14% |
| Gateway | 0.02 | |

The suspects were wrong. After a change of any node, every member compares each of its groups with the eight others, which is about a million calls here. A batch of 32 groups
spreads over nearly all peers, so few calls share a packet. The remedy is to merge fewer groups, and no smaller report would matter beside it.
Four fifths of `fill_report` are for `GetNodeStats`, which only the benchmark's monitor sends this often.
