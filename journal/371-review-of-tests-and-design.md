# Second review of changed tests, and of the design

## Tests

| Change | Ruling |
|---|---|
| `RetirementTest.SmallNodeKeepsTheSlotsThatFitUntilItGetsSpace` got one more write | The test was wrong. A full member loses a slot only for a shard that it lacks, so a node that is full and lacks none is rightly listed as full. The assertions are unchanged. |
| The audit's `is_clean` ignored piece tombstones and segment checks | Too wide, and restored. All but five tests pass the strict form within their old timeouts. Those five overwrite large objects and end before the tombstones can be purged. |
| The admin fuzzer recovers after evidence of a rollback | Right, since a forged cursor is such evidence. It now does so only in a series that sent a cursor. |
| `TenantTest.DegradesShedsInOrderAndRecoversWithoutFlapping` expects bronze to be named with reservations at 83% of capacity | It follows the design: the status and the scheduler share `plan_shedding`. The old status named no tier below 90% without repair, so bronze is now promised less between 80% and 90%. |
| `LimitTest.HoldsWhenEachGatewayHasItsOwnSequencer` | Stricter above and in its worst window. Its largest window may be 0.5% lower than before. |
| An undecodable record is found by an audit or a write, not by a restart | It follows from restarts that scan nothing. Both cases keep the old assertions. |
| `DataScaleTest` allows an idle sweep one read per member, not none | The bound does not depend on the stored objects. |

## Design

Changed: `base` included `control`, and `scheduling` included `storage`; now no include goes against the order in
`docs/developers/architecture.md`, and no two directories include each other. `StripeWriter` lost its code for several stripes.
The scheduler has no private jargon left.

Still open:

- A large object re-enters `ObjectStore` for each piece, and `context.piece` switches off parts of `ObjectStore`,
  `Pipeline` and `StripeReader`. So a large GET or PUT does not read in one direction. A service for one stripe below the
  service for objects would remove those conditions.
- `Record::layout` is that of stripe 0 as stored, and that of the object after `expand_head`. `Record::metadata` is the
  client's, an anchor's `Segment`, or a ballot's `Proposal`.
- `SequencerLink` calls back into `TierqAdmission` through two hooks, and `StripeTicket` uses its private members.
- `object_store.cpp` also paginates listings, `sweeper.cpp` also erases ended tenures, and `controller.cpp` holds both the
  terms and all handlers.
