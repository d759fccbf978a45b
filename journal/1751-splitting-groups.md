# Splitting groups

## The problem
The number of groups was fixed at creation. A cluster that grows from 12 to 600 nodes had 2 slots per disk, so a lost node had 24 repair targets.
Under `hash % 2n`, group *g* becomes *g* and *g + n* on the same disks. For one key, that changes nothing: it keeps its members. All the work is in the state that is kept per group.

## Records
[Entry 1500](1500-storage-format-4.md) designed keys with the bit-reversed quotient of the hash, so that each half is one range. It was never built, and released stores have the old keys.
These options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| The keys of entry 1500 | Every existing store must be rewritten first, and a group's keys would no longer be in order, which merges rely on. |
| Move the new half's records to its own prefix | 150 million rewrites per node at the target, and two lookups for every key until the end. |
| Let the new half join like a replaced member | Nine members would join at once, which the protocol forbids. |
| **Keep the prefix of the initial group, and filter scans** | No rewrite and no migration. A lookup is unchanged. |

The price is that a scan also reads the other halves with the same join epoch on that node. Rebalancing moves those away, and a slot that arrives has a prefix of its own.
The leader also waits with the next split until no disk has more than `groups_per_disk` slots, so a disk has two halves per initial slot on average at worst.

## Counters and digests
Each half needs its own at the moment of the split, because a digest proves equality and the quotas sum the counters.

| Option | Verdict |
|---|---|
| Keep them per 1/64 of a group | 64 times the counters per group and tenant, in every cluster, and an existing store must be counted once anyway. |
| Count after the split | Members would finish at different times. The ledger takes each group from another member, so it could add one member's whole to another's half. |
| **Count before it, in memory, behind a cursor** | A cluster that never grows pays nothing. A crash only restarts the count. |

The stored counters name their split count. So a node that is unprepared, crashed at the wrong moment or was rolled back takes the existing path for invalid counters.
Preparation is therefore only an optimization, and no safety rule depends on it. That path blocks the node, which is why the leader waits for every node that is not out.

## What reading the code found
Each of these would have been a bug of the plain design, and the first four are planted bugs of `spec/split.pml`.

| State | What would have happened |
|---|---|
| The group epoch, if it stayed | A member with the old map merges the whole group from sources that answer for half of it, and then votes without the other half's records. |
| Sync markers, if the new half read its parent's | The parent catches up after the split, and the other half then passes for caught up. Copying them at the split fails too, since reads see only durable writes. Each split count has its own ids instead. |
| Sync markers, if the new half had none | After a restart of all nodes, every member that had ever moved is no source for half of its groups. |
| Reports from before the split | They list only the groups that lack something, so every new group looks synced and complete. |
| A write's last check | It remembers suspect groups by id, and would skip the stripes of the new halves. |
| Frozen groups of the usage ledger | The new halves would count as measured, and their bytes twice. |
| The groups that host sequencers and claims | They were derived from the group count, so gateways with different maps would use different ones. |
| An import with another map than the member's | It would mark a whole group as restored after sending half of its keys. |

Running tasks hold a membership, and check after each suspension whether it is current. So a split ends every membership and makes two new ones, instead of auditing each task.
Treating them as restarted would have been simpler still, but no group could vote until it had merged.

## Results
`fault_campaign --part splits` passed seeds 1 to 92. The first model had 2.9 million states; without a variable for the gateway's map, and with the reports checked apart, it has 144,000.

`benchmarks/growth/tenfold-growth.toml` grows 12 nodes with one modeled disk to 24, 48, 80 and 120, at a size scale of 64. The groups split at 24, 48 and 120 nodes.
At rest the disks had 100-101, 100-101, 60-61 and 80-81 slots. Sampled once a second from the second step on, the fullest had 176, counting the slots that it still served as a migration source.
A new disk starts with none, and had its share within 6 s.

| Run | `saved`, `answered`, `limit` | `reservation` | The worst window ends |
|---|---|---|---|
| Simulator | held | held | |
| Real processes on one ext4 device | held | -6.8% | 4.5 s after 40 nodes start |
| The same again | held | -2.2% | 4.3 s after 24 nodes start |
| Real processes on tmpfs | held | -1.2% | 2.3 s after 40 nodes start |
| The same with 45055c95, which never splits | held | -3.8% | 1.2 s after 24 nodes start |

The real runs shared 32 cores with other work, at a load average of 30-80. The first guess was that the split's merges cause the shortfall. But in the second run the median latency
was 100-240 ms for as long as slots moved, and also at the step to 80 nodes, which has no split. The run without splits falls short too. So the starts and the copies on a loaded machine are enough to explain it,
but only a quiet machine can show that the split adds nothing. `isolation`, `weight` and the promises about faults were not exercised.

## Not done
- The count of an unprepared node, and the batch that stores all new counters, block its event loop. Neither was measured on a large store.
- A cluster that starts small keeps one sequencer. Adding more means moving tenants' claims between groups.
