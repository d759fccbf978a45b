# Three losses and leaks

All figures are from the simulator.

## A commit that outlasted its shards
The fault campaign failed 2 of 1,000 seeds with a group that never became whole, after volumes were swapped under load. In the
one that was traced, a commit was retried for 1.4 s and acknowledged with no shard left, over a good value. The writer counted
its shards once, before the first attempt, although the retries span group epochs. Two lost disks in that time would have left
an acknowledged write with no redundancy.

Checking after the commit would keep the acknowledgement true but still destroy the old value. So the count now precedes every
attempt in a new epoch (02f96fd). A member that already has the record keeps the earlier locations, and a conditional write that
another proposer finishes is counted only once.

## A node that keeps restarting freed nothing
`collection_delay` protects running reads, and both the delay and the pins are in memory.

| Option | Result |
|---|---|
| Store each release with a wall-clock time | Not built. It adds a write per overwrite, and the pins would still be lost. |
| Erase at once after a restart | Not built. A rolling restart would abort long reads (`RestartsKeepAVersionThatIsBeingRead`). |
| Erase what the other members have erased | Chosen (da62566). It needs no state, and runs only during the first `collection_delay`. |

More than two nodes of a group that all keep restarting still free nothing.

## A group with fewer than five members
It stayed unavailable for good, and with it every listing, the collection of tombstones and the removal of the dead nodes. Any
three members include a holder of each acknowledged record, so three suffice. They may lack an unacknowledged write that a read
has returned, so this is not automatic: the operator gives the others up, by `node drain` or `--empty-disk`. Both are already in
the map, so no stored format changed (9229870). Two survivors could answer with an old value (`spec/catch_up.pml`), and still wait.
