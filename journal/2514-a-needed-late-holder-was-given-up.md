# The last check gave up a late holder that the write needed (record-2)

**Found by** the independent check of the clients' record. With two of eleven nodes down and two behind a slow link, 1 of 17 PUTs succeeded, against 14 of 21 with 0.7.0.

## Cause
Since 9d7c2374, the check gives a late holder up after 1 s. If no other node could take the shard, the restoration sent it over the same link again, in every pass. [2513](2513-a-late-node-lost-a-racks-protection.md) would have made that common.

## Fix
The check gives a holder up only if eight prompt nodes remain, or nine with failure domains, and only once for each write. Otherwise it waits up to 8 s, as 0.7.0 does.
On real processes, 87 of 87 and 83 of 83 PUTs then succeed at 10 and at 20 Mbit/s. `NeededLateNodeTest.*` fails without the fix.

## What remains (`KnownIssueLateMember.*`)
With four of eleven nodes behind one link, 3 of 46 PUTs still fail, now in their commit: each round ends before the late vote has crossed the queue.
Doubling the rounds for a responsive member (22fd34b9, reverted) lowered the failures in the simulator from 11 to 3 of 36, and would change every commit with slow syncs. Doing so only for a late member changed nothing.

With one node down and one slow among nine, some writes fail too. Their checks waited the whole 8 s, although the shards should queue for 3 s. Awaiting a briefly silent holder, and sending no second copy to an overdue member, each changed nothing. It was not traced further.
