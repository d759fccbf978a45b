# Reads that a controller confirms (J10)

The [check of the proofs](2663-the-check-of-the-proofs.md) rejected the proof of [2518](2518-proofs-for-clocks-copies-and-old-releases.md): a controller could confirm the reads of fewer than seven members. c8782002 builds that, and is reverted.

## The attempt
A frozen gateway believes that all members are up, so the rule cannot be limited to outages. Every lookup asked seven members. With fewer, the gateway first renewed its lease, and counted the members' leases only after that reply. Every listing did so.

The read of `KnownIssueFrozenMembers` then got an error instead of the old value.

## Why it failed
It ends reads of five or six members at the instant at which the leader is unreachable. [failures.md](../docs/developers/failures.md) promises them for 5 s, which covers an election, as after the loss of a zone with the leader.
`MembershipLeaseTest.FiveMembersServeReadsAndListingsOnlyWhileTheyHaveLeases` failed, and so did three tests that begin with such a read. That is the run B of 2518, so the proof holds for as long as this promise does.

It also costs every small read two more messages. In the simulator, with 12 nodes, 2 gateways and saturating reads of 4 KiB for 5 s, in one run each:

| Limited CPU | Version | Requests | Failed |
|---|---|---|---|
| 0.05 cores a node | Before | 39,683 | 2,276 |
| | Attempt | 33,386 | 3,814 |
| 0.2 cores a gateway | Before | 86,757 | 216 |
| | Attempt | 75,394 | 277 |

To ask seven without the confirmation would keep the promise, and leave the test's case open: its six members answer under their leases as soon as the seventh has timed out.
