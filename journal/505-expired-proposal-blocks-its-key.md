# Open: an expired proposal blocks its key while a member is silent

## How it shows
A weak point since conditional writes were added, shown by the independent check of 0.5.0's register. A gateway crashes
between a proposal and its commit, and no conditional write of the key follows within `write_timeout`. From then on they all get
503 while one member of the key's group is down. Plain writes go on, nothing is lost, and it ends when the member returns or is replaced.

## Cause
The silent member may hold the record, so the proposal cannot be dropped. Members refuse its first commit, so it cannot be finished.

## Options
None was built.

| Option | Why not |
|---|---|
| Outrank it at the same position | A read could write it back in between, and its base would have two successors. |
| Commit it although it has expired | Its shards may be under collection, and the erasure of tombstones relies on that refusal. |
| Finish proposals in the sweep | A write would apply minutes after its client has gone. |
| A durable fence on 7 members, which write-backs and merges obey | The likeliest fix. It changes the stored format and both models. |

## Test
`AnExpiredProposalDoesNotBlockItsKeyWhileAMemberIsDown` is marked as expected to fail.
