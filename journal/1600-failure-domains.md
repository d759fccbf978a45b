# Failure domains

## The problem
The planner spread a group's members over racks, but a substitute was any free node. Take 15 nodes in 5 racks, and write 500 objects of 100 kB while two nodes
of one rack are in maintenance. A write had 8 shards, and 46 to 66 objects had three of them in one rack. That rack's loss left five.

## The design
| Option | Verdict |
|---|---|
| Prefer a substitute whose rack has fewer than two shards | Not built. It mends five racks, but with three even a healthy write of 8 shards has only 5 outside two of them. |
| Always wait for nine shards | Not built. Every cluster would wait for its slowest member, and a substitute could still be a rack's fourth. |
| Refuse a write that cannot be protected | Not built. With nine nodes in three racks, one stopped node would stop all writes. |
| **One measure, the deficit, that every path lowers while it can** | Chosen. |

The deficit is the number of shards that a read would lack after the loss of a rack, summed over the racks. `DomainSpread` computes it, and the writer, the check before an
acknowledgement, repair, collection and the status all use that class. The ninth shard is then no special case: it is awaited exactly when it lowers the deficit.
Nothing new is stored, and only the status has new fields. Zones do not exist yet. They would be a second entry of `kDomainLevels`, and a second level in the planner.

Extra copies are not repaired. So a group whose cell cannot give it nine members with at most three per rack gets none, and the status names its racks instead.

## Seed 10015
The first version lost a key in one of 2,000 seeds. The guesses were a group with four members in one rack, and a write that was interrupted before its check. Both were wrong.

A member had been cut off. It still counted as responsive when the write sent its shard, and no longer 2 ms later, when the eighth shard was stored. Two functions then disagreed.
The one that starts substitutes took the shard as covered, because its write was active. The one that decides to wait took it as hopeless, because its node was unusable.
So the write ended with 8 shards in three racks, and its check found nothing, since all eight holders were well. Now an active write is awaited until a health check has
marked it silent, which starts its substitute.

The window is as long as the eight writes take. Several versions of the regression test missed it, because the node was already unresponsive, or nothing had pinged it yet.
The test now starts a read that pings it, and delays the write in steps of 0.5 ms. It fails at 2 of its 60 delays without the fix.

## Results
Real processes on one machine, with the steps above and the loss of another rack. The versions alternated.

| Version | Objects with three shards in one rack | Lost, of 500 |
|---|---|---|
| Before | 46, 66, 50 | 12, 7, 14 |
| After | 0, 0, 0 | 0, 0, 0 |

`fault_campaign --part racks`, in the simulator, with files put back to their earlier versions:

| Build | Seeds | Failed |
|---|---|---|
| As it is | 300001-302000 | 0 |
| Without racks in the writer, the check, repair, collection and the planner's new rules | 300001-300200 | 116, of which 54 lost a key |
| Without racks in the check before an acknowledgement | The same | 48, none with a lost key |

The campaign's first version passed 200 seeds without the check, because it counted only writes that began after the faults. It now also holds an upload open across them.
It passed without the collection's rule too, which `FailureDomainTest.ASecondCopy*` now covers. The order of substitutes for a full member's shard has no test of its own.

`spec/acknowledgement.pml` has a rack and two more planted bugs. That took it from 11.1 to 17.8 million states. Clearing a variable once it is dead left 8.4 million.

## The cost
The simulator, 15 nodes with one modeled disk of 0.5 ms each, 1,000 sequential writes of 70 kB, one seed. Median and p99 in ms:

| Racks | All disks alike | One disk ten times slower |
|---|---|---|
| None | 1.42, 1.49 | 1.44, 1.52 |
| 3 | 1.45, 1.51 | **6.31, 6.51** |
| 4 | 1.44, 1.51 | 1.44, 1.85 |
| 5 | 1.42, 1.49 | 1.43, 1.73 |

With three racks, a write waits for its slowest member until that is late or overdue, and only then uses a substitute. Loaded disks were not measured, because scenarios have no rack labels.

## Acknowledged writes after the loss of their gateway
With 12 nodes, three of them and the writing gateway killed just after the last reply, 0.6.0 answered 503 for 45 and 30 of 300 acknowledged objects, and for the listing.
The confirmation before the reply ([1529](1529-measurements-of-rolled-back-volumes.md)) has ended that: none failed in four runs on real processes. It applies once the upgrade is finalized.
