# Counting restarted groups, and every chain to a survivor

All results are from the simulator.

## A write far below its quota got 503
Seed 4 of `fault_campaign --part quotas` restarts all nodes but two. The groups then wait 6 s for the silent members, in case a volume was rolled back.
The guess in [1710](1710-confirmation-and-replay.md) was that the ledger lags by over a second. A trace showed less: the write's group had two voters at 48.32 s, and the keeper counted five at 48.57 s.
The write had passed its lookup in between, and its deadline was at 48.56 s. So any deadline could fall into the quarter of a second between two measurements.

| Option | Result |
|---|---|
| Measure on demand when a write waits | On paper. It shortens the window, but a deadline can still fall into it. |
| Let each gateway admit writes to an uncounted group for a moment | On paper. The excess would grow with the number of gateways. |
| **Count restarted members before they vote** | Chosen. The ledger has the group seconds before it serves. |

Restarted members may be rolled back, so a median is not enough, and five must have equal counters. Three of any five have had each acknowledged write, so the sum is right with two rolled-back volumes.
If fewer agree, the group is counted when it votes, as before. A write also still waits for a keeper, which takes 1.5 s or more after a restart of all nodes.

Seed 4 is a normal test again. Seeds 1-1,000 pass, with this change alone and with those below.

## The proof about isolated writes was narrower than the behavior
[The manual's proof](../docs/developers/failures.md#quotas-across-outages) needs that no message about the writes can reach a survivor. A model-written review noted that the known issue did not say so.
The case that it named already held: nodes of the other cell that the keeper reaches store the ledger. Tests of the other chains found three that did not.

| The only chain | Before | Change |
|---|---|---|
| The gateway reaches one node of the other cell | 3 of its 12 nodes gave a wrong answer. Each poll asked one random member of a frozen group. | Six consecutive polls ask every node. |
| An idle gateway keeps running | Wrong. A gateway polled only after its first write. | It polls once any tenant has a quota. |
| One node of the other cell reaches one node that is not the keeper | Wrong. It became a keeper, read the ledger, failed to count a group, and dropped it. | It stores what it has read. |

The first change costs each gateway thread a third of a call per node and second while groups are frozen: by calculation, 400 small calls a second at each of 600 nodes with 1,200 threads.
The second rule of the proof was "not refused while below the quota", which tierq itself breaks for deleted data. The proof needs only a tenant that has never written more.

**Wrong definition.** The first rewrite called a write isolated if no chain led to any process that survives. A second model-written review partitioned two cells, each with its gateway, and filled the quota on both sides:
every process survives there. Isolation is now relative to the gateway that admits the later write, and the same two runs prove it.

That definition exposes a chain that is still unused: a link between two nodes that each hear their own side's keeper. Nodes would have to poll each other while groups are frozen, as gateways do.
That is not built, and `KnownIssuePartitionedQuota` shows both cases.
