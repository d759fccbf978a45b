# Review of the speed work

Each change to the data path had been tested alone. This review read them together, for lost writes, wrong answers,
garbage that stays, and references that outlive their objects. Except where a test is named, its evidence is reading.

## Found: a listing could omit an acknowledged write

A tombstone leaves the key index once a read quorum holds it. The store added an entry only for a new key or a live
record, so a second tombstone inherited the first one's absence without being on a quorum.

1. A key is deleted and unlisted everywhere.
2. A second delete reaches three members, and its gateway dies.
3. A concurrent write ranks lower. Those three vote for it without storing it, four store it, and it is acknowledged.
4. A listing hears from the three and from the two that missed the write. None reports the key. A later read returns it.

`spec/listing.pml` has one tombstone, which starts listed, so it could not show this. Now every record that replaces no
live record adds the entry, as the model assumes. It costs one put for a repeated delete and for a ballot of a conditional
write. `ListingTest.AnUnfinishedDeleteOfADeletedKeyDoesNotHideAnAcknowledgedWrite` (simulator) fails without it. The test's
first version passed without the fix: its record had no shards, which sets off repair, and repair's lookup can write the
tombstone back.

## Suspicions that did not hold

| Suspicion | Why it is safe |
|---|---|
| `sendfile` or a cached extent meets a punched hole | The gateway verifies the zeros and asks again with `verify`, which rereads the extent. Extents are never reused. |
| The extent cache keeps a replaced entry | It is filled and invalidated on the event loop, before the batch's callback. |
| Commits on the event loop skip a sync | Both paths share `write_staged`, which always syncs, after the value log. |
| A reader thread calls back into a restarted node | `DetachableStorage` drops the callback. |
| A range or a prefetch returns unverified bytes | A partial read verifies each shard. A prefetch is claimed by write id and location. |
| A piece's write id, the head's plus the stripe, equals another write's | Write ids are 64 random bits. |
| The pieces of a conditional write are collected after it changes its base | Its position is fixed before the first piece. |
| A digest is equal because of records that are not durable | The merging member then has them too, and awaits its own batch. |
| A gateway thread misses a quota or a signal | Each reports and gets quotas by itself. Signals are blocked before threads start. |

## Left as it is

- The status and the metrics count each gateway thread as a gateway.
- The due times of segment checks are in memory. A node that never stays up for `collection_delay` does not run its
  checks, and only one member checks an anchor, so an abandoned write's pieces stay until it does.
