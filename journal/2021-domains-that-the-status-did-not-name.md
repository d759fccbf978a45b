# The loss of a rack or zone that the status did not name

**Cases:** core-2, core-4, J3 and J44.

**Found by** the independent check of the storage protocol of 0.7.0. J3 and J44 were limits of [1672](1672-merges-of-a-nodes-own-groups.md).

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| core-2 | Racks of 3, 3 and 4 nodes, and a drain in a small one. Under `healthy`, the large rack took all 30 new objects with it. | The status counted a moving shard in the rack of its source. New shards were on the member, and the source erased the copied ones. | A moving shard is lost with either rack. A live migration source also counts for the question whether the group can be protected, so new writes store a second copy while the slot moves. |
| core-4 | Zones of 4, 3 and 2 nodes, and a cut link of a gateway. The status named zone a, and zone b took 50 of 50 objects with it. | Writers and voters ignored all zones unless all could be protected. The status judged each one. | They ignore only the domains that have more than three members of the group and cannot be spread. The status names exactly those. |
| J3 | The same beside a member of 0.6.0 | It knows no merge request, and the voter took that answer for a success. | The voter sends it the notice that a gateway would have sent, and reports the slot as uncertain for another second. |
| J44 | Not seen | Fixed in 1672, without a test | `SubstituteThatFailsDuringTheSyncOfTheVotesCausesAMerge` |

**The suggested fix was not enough.** It was to compare the deficits over all zones at the voters. But a writer that saw no deficit listed its ninth shard, still in flight, among the
locations, so the voters saw none either. That also held for racks of 4, 3 and 2 nodes, which the check had reported as safe, probably because its later writes caused the merges.
`FirstWriteAfterALinkFailure*` fails for both without the fix. So the writer had to change, and "protectable" became a property of one domain instead of the whole group.

**The same mistake elsewhere**, found by reading and not reproduced:
- The voters compared sums over the domains. A substitute can improve one rack and expose another, so they now compare each domain.
- After the loss of a substitute, the status named no rack until the members had their merge requests. Every open request now makes its slot uncertain.
- The status named only domains in which it counted a shard. A group with fewer than six depends on substitutes anywhere, so it now names all.
- It counted the source of a move to a full disk, which cannot store the new shards.

| Option for core-2 | Result |
|---|---|
| Refuse a drain that leaves a rack unprotected | Not built. It is an ordinary request, and the status can say what it costs. |
| Keep second copies on the drained node | Not built. The node is about to be removed, and nothing repairs such copies. |
| Name the rack from the start of the move | Chosen. |

**Tests.** `DrainIntoTheLargestRack*`, `UnequalDomainTest.*`, `MemberWithoutMergeRequests*`, and the [campaign](2025-the-protection-campaign.md). The rules of `spec/health.pml` are unchanged. It takes as given which records have a deficit.

**Cost.** Where not all domains can be protected, a write now waits for its ninth shard if a domain with three members needs it, as it always did with three equal racks. One slow disk delays such writes.
Two domains of five and four members need no wait. For a moment after a node's change, the status may name racks that are protected.
