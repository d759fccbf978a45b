# The membership lease

## Problem
A read needs five members and a salvage three, so the two sets need not intersect. `KnownIssueDrain` cut off six members with a gateway and gave them up; that gateway
then returned deleted objects until the partition ended. One command, `node drain`, both moved the data of a running node and gave up one that was down.

## Options
| Design | Result |
|---|---|
| Every read asks seven members | Needs no clock. By construction 40% more lookups for every small read, and no reads with three or four members down. Not built. |
| The gateway holds the lease (journal 1081) | Passed its 60 seeds. But one stopped clock, the gateway's, brings the stale reads back. |
| Each node holds one, and reports it in its replies (chosen) | Five clocks of one group must stop for a stale read. It adds two fields to existing messages in each direction, and no message. |

Without leases a read needs seven replies, which always include a survivor. So the loss of all controllers still leaves the promised two failures.
Such a read asks five members first and then two more, which costs it a second round trip. I did not measure that, and added no hint that would avoid it.

## Wrong guesses
- **"No lease is required before the upgrade is finalized."** A node that is cut off never gets the map that says so. The operator finalizes, declares it lost, and it serves old values
  without limit. Nodes now always report a missing lease, and only the declaration waits for the finalization, because a gateway of 0.6.0 ignores the report.
  `UnfinalizedLeaseTest` has the sequence.
- **"Every replacement at another address waits out the lease."** That delayed the replacement of one machine by 5.5 s, and failed two existing tests. The wait matters only if the
  other members are no read quorum: a member that catches up from five others leaves at most four in the old epoch. Of five or six replaced members, the last one or two therefore still wait, which suffices.
- **The first model read from each member in a step of its own, at any time.** It had 9-10 million states, and seven of its nine configurations took 32-78 s each on a busy machine; I stopped the others.
  Only reads after a salvage can fail the assertion, and the members share one lease, so one atomic read after the salvage is as strong: 0.2 million states, 3-6 s, and all seven planted bugs are still caught.

## Evidence
All in the simulator. `fault_campaign --part partitions` cuts off five or six members with a gateway, freezes some clocks, and declares the nodes lost under load.

| Build | Seeds | Not linearizable |
|---|---|---|
| Nodes never report a missing lease | 1-16 | 16 |
| The salvage does not wait for the lease | 1-16 | 3 |
| As built | 1001-1600, 2001-2600 | 0 |

On 15 real processes, six nodes were killed, and listings got 503. They succeeded within a second of the last declaration, and all 100 small objects were read back.

The new messages shifted availability seed 17 into a rare 503 of a conditional write: after a change of the group epoch, a plain write with the same counter and a lower random id had replaced it.
Equal counters show that the two overlap, whichever id is higher, so that write is now acknowledged.

## Tests that changed
`AGatewayWithoutControllersNoticesSilentNodes` and `...FailedDisks` read from five members without any controller, which no correct protocol can allow: that gateway cannot tell its
situation from the partition. Their writes still run without controllers. The controllers now return for the read only, after the two further losses, so that no repair can have added a shard.

## What remains
docs/developers/failures.md lists the assumptions. A node that starts on its own volume does not wait, or every restart of a cluster would take 5.5 s longer.

Nor does an empty disk at the same address, although a container platform can give it the host name of a process that is only cut off. A stale read then needs five such declarations within 5 s of the partition.
I built that wait, in the commit "Let an empty disk at the same address wait out the lease", and reverted it: with all nine disks replaced at once, a write in progress failed at its commit
(`MissingVolumeTest.WriteKeepsItsShardsOnDisksThatCannotCatchUp`). A group with seven replaced members cannot serve and needs no wait, but the leader does not keep the replacements that it postpones, so it cannot count them.

The lease does not help against a second leader on a copy of etcd that hears a majority, after a false `recover --lost`; only the first design would.

## Claims need the lease too
An independent reading found that the arbiters of limit claims ignored the lease. Six members that were cut off with a gateway and declared lost went on granting the whole limit, beside their successors: 20,233 units against
a bound of 11,000, in the simulator. A round of claims now needs as many replies as a read. The cost is that of reads: without a leader, tenants with a limit need seven members of their claim group.
