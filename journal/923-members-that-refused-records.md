# Members that refused records stopped listings, deletes and moves

**Found by** an independent check of [846](846-records-filled-the-reserve.md), on real processes. The last row was found by reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| A node that restarted with under a quarter of `min_free_space` never voted again, and no slot of its groups moved. With seven such nodes, reads and deletes got 503. | Its merge failed if it refused one record. | A member never refuses what it needs to vote, a tombstone or a write-back. |
| With three such members, one PUT made its bucket's listings fail, and its key could not be deleted. | The record stayed unconfirmed on six members, and the others refused its write-back. | The same. |
| That PUT got 503 instead of 507. | The refusal came during the commit. | The writer asks first. |

A node that is up and refuses those records blocks everything that waits for it. One whose volume they fill stops, and is replaced like any other.

Answering 507 to a refused commit would be wrong, because the six other members finish it. So lookups report the lack of space, the gateway remembers it
per node, and asks all nine before it refuses. A piece has no effect without its head, so there the refused commit decides.

**Cost.** Deletes and restarts can use the whole reserve, as in 0.5.0. A PUT whose gateway does not know of three such members yet succeeds after about 2 s.

**Tests.** The last five cases of `SpaceReserveTest`. All failed before.
