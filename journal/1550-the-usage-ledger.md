# One ledger of stored bytes, on the nodes

## Problem

The leader, the followers, each gateway thread and an estimate all computed the stored bytes, in memory, and guessed what unavailable groups held.
[1256](1256-quotas-were-wrong-with-a-cell-down.md) added a rule for each wrong guess. A tenant could still reach 140% of its quota, or get 503 for every write.
At 600 nodes the lag was over a minute.

## Options

Only the last one was built. The others were judged on paper.

| Option | Why it lost |
|---|---|
| The leader stores its sums in etcd | Without a leader, quotas are unbounded or writes fail. |
| A record for each tenant, from which gateways take grants | The record's group is down in half of all two-cell outages. 1,200 threads hold grants of one quota. Two racing deletes would both return the bytes. |
| The last value of each group and tenant, on other nodes | Exact and simple, but 80,000 groups × 3,000 tenants grows with tenants × disks. |
| Gateways report their changes | Every crash loses some, and no measurement corrects that during an outage. |
| **One node measures, and all nodes store the result** | Chosen. Every available group has a copy, and nodes of 0.6.0 already answer the measurement. |

[The manual](../docs/developers/control-plane.md#storage-quotas) has the rules. Each has its own evidence:

| Without | Result |
|---|---|
| The nodes' logs of changes | The writes of the second in which the missing groups change are lost. The model finds it. |
| A frozen entry for each outage | The errors of short outages add up during a long one. The model finds it. |
| Gateways that pass the ledger on | 5 of 400 seeds passed the bound, where one cell returned after the other had failed. With it, none. |
| Gateways that ask frozen groups, and a jump of the sequence number | Two cells that were cut off from each other took 189 objects for a quota of 100, at 5 a second. With both, 107. |

**Wrong guess.** The first version assumed that the newest ledger is always on a node that the keeper reaches. It passed all existing tests.
The campaign found the third row, and reading found the fourth. A group can also take writes while no keeper reaches five members, so a write now waits until its own
group is counted. That has no measurement of its own.

## Results

| Figure | 0.6.0 | Now |
|---|---|---|
| `fault_campaign --part quotas`, from seed 10001 (simulator, 0.4 s each) | 15 of 200 fail: 13 with 503, 2 with an early 507 | 0 of 2,000, and 1 of 2,000 from seed 20001 (below) |
| From a write to its 507, and from a delete to 200 (11 real nodes, busy machine, three rounds) | 1.0-2.0 s | 0.5-1.0 s |
| The same in four mixtures with 0.6.0's nodes and gateway | | 0.2-1.1 s |
| Interval at 600 nodes, 80,000 groups and 3,000 tenants | 60 s, by its formula | 1 s |
| Computations | 4 | 1 |
| Lines, with the counters, the messages and the leader's table | 1,210, and about 40 in the node | 1,270 |

So the code did not shrink: the election and the storage on the nodes replaced the guesses.

One measurement of the largest cluster takes 0.21 s of virtual time and 0.12-0.13 s of CPU time (`UsageMeasurementTest`, three runs). That is the real keeper and codec, with fake
nodes that sum no counters. By the sizes of its messages, the keeper receives about 50 MB and sends 30 MB, and up to five times that with groups frozen. It was not run on 600 real nodes.
If that proves too much for one node, relays can divide the three rounds.

## Cost

- A cluster without quotas measures every 30 s, so that a first quota during an outage finds sums.
- Each node logs two minutes of changes, at 24 bytes a commit, and stores 12 bytes a tenant whenever the ledger changes.
- The counters by group and tenant remain on the members. They are sparse, but do grow with tenants × disks. No message or ledger does.
- After a group's return, the writes of tenants with a quota wait for the next measurement.

## What remains

If one cell takes writes alone, then all its nodes and all gateways stop, and the other cell starts, no running process knows those writes. Only a third party such as etcd
could, and only while it is reachable. `KnownIssueTwoCellQuota.*` shows it. Outages that overlap each hide their groups' last second, so many of them can exceed the 5 s together; the model states that bound.

Seed 21083 of the campaign refused a tenant with at most 82 of 104 objects, which is 2 fewer than the 5 s allow. All nodes had just resumed from a pause. The cause is not traced.
