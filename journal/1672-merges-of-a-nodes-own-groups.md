# Merges of a node's own groups, and a rack that the status did not name

## Problems
Both come from a member that has missed a commit and its notice, and so reports itself complete.

1. **Cost.** Any node may be its substitute, so every node merged every group after any change of a node: 9,600 calls per node.
2. **Data loss.** With nine nodes in three racks and one gateway's link to one node cut, writes were acknowledged with eight shards. The status stayed `healthy`
   until the next sweep, and the loss of a rack destroyed objects. An independent check found it; `MissedCommitRackTest` is its reproduction.

## Options
| Design | Result |
|---|---|
| One batch of digests per peer after every change | Not built. It still visits every group on every node, and does nothing for the second problem. |
| Voters remember each substitute, and tell a member only when that node changes | Built; commit 5bcc4a14. It held in the model, but failed two `MissedCommitTest` cases, which expect any change to end every missed commit. Its table grows with nodes times groups. |
| Voters mark the slot with a bit, and send their digests after any change (chosen) | At worst, when every slot is marked, it is the first design. It sends nothing if no write used a substitute. |

For the second problem, the same request goes out at once if the record has a deficit, and the voter's report names the slot until the member has taken over.

## Measurements
Simulator, 90 nodes of 12 disks, 12,000 groups, no load, one run each. Each row covers 16 s. CPU time is the simulator's model of the other 89 nodes.
The old rule is this code with every group merged.

| | Old rule: frames; CPU seconds | Now |
|---|---|---|
| Idle | 23,500; 0.7 | 23,000; 0.7 |
| One restart | 3,470,000; 51.6 | 327,000; 5.4 |
| Four pauses of 1.5 s | 7,453,000; 109.9 | 713,000; 10.8 |
| Four more, with the hold of [1670](1670-holding-down-a-flapping-node.md) from the second | 3,700,000; 55.0 | 369,000; 5.8 |

"Now" precedes the fix of the second problem, which sends nothing without writes. Merging after a member's mere return as well cost 895,000 frames in the third row.

The extra cost is a tenth, which is the share of the groups that have the node. Real processes were not measured. Their factor of 9.1 would become about 1.8 at that ratio.
In the third row the groups were whole and checked in 1 of 32 samples, as before: the returning node paces its 1,200 merges over 2.4 s, and pauses again after 2.5 s.

`fault_campaign --part racks` now also cuts a gateway's link. Seeds 1-150 pass. Of seeds 1-60, 49 fail without the immediate request, and 19 if the writer lists unfinished shards.

## Wrong guesses
- **"The voter can report once the member has the request."** The leader may still hold the member's earlier report. The model finds that (`REPLY_BEFORE_REPORT`).
  The member's lease already shows which heartbeat the leader has, so the reply waits for it, and heartbeats needed no new field.
- **"A voter reaches every member that is up."** With a link between two nodes cut for good, `fault_campaign --part availability` never became healthy (seeds 44, 45 and 47).
  Repetitions now go through other members.
- **"A record's locations show its deficit."** They included writes that had not ended. A writer that ends with a deficit now lists only durable shards.
- **"Equal digests mean that the member has checked its shards."** Digests cover staged records. A node with any counts as catching up until they are durable.

## Limits
- After the loss of a substitute, the status says "catching up" until the requests have ended, but names no rack for it meanwhile.
- A member of an earlier release answers no request, so the second problem remains for its shards until it is upgraded.

## The p99 during repair at 150 nodes
The simulator, with unlimited CPU time, ran 150 nodes of 12 disks of 60 ms at 4,160 requests/s, and lost one node. Stripe reads, one run each:

| | Before the fault: p50; p99 | During repair |
|---|---|---|
| Old rule | 167; 441 ms | 307; 976 ms |
| Own groups | 167; 441 ms | 304; 952 ms |

So merges are not the cause. In the 2 s between the loss and the start of repair, the median stays at 169 ms. It then jumps to 378 ms, and about doubles in every tier.
Repair takes 37.5% of the disks' time beside the tenants' 59.9%, so the disks are 97% busy. The likely cause is that repair fills the idle time with I/Os that reads then
wait for. A run with a lower repair ceiling would test that, and was not made. Messages were not counted by type.

## A location is no proof
An independent reading found a loss that this design had introduced. A gateway that has just lost its links to two members sends them their shards, and lists them in the record beside the substitute. No voter marked those slots, so after
the substitute's loss the group counted as complete with 7 shards, and two more losses destroyed the object (`SilentMemberTest`, 4 of 4 cases). A slot with any location on a substitute is now marked. The model takes the locations for true, which is why it held.

The mark is also computed after the vote's sync, by the map of that moment. Otherwise a substitute that was lost during the sync would have caused no request. That case has no test.
