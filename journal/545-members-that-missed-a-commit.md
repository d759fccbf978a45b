# A member that missed a commit called itself complete

## Problem
The independent check of 0.5.0's data lifecycle paused two nodes under writes and restarted the gateway. The status was healthy
and settled. After one disk had been replaced and repaired, two more losses destroyed 8 of 300 objects. With a drain and
`node remove` in place of the replacement, they destroyed 9. Entry 211 had left the removal open.

## Cause
Only the gateway's memory said that a member had missed a commit. The member reported that it was complete until its next
sweep, up to 10 minutes later. Nothing knew that a substitute had its shard, so nothing rebuilt that shard when the substitute went.

## Fix
An acknowledged write has enough shards until a node loses something, and every such loss changes a node in the map. So every
member merges after any change of a node, and reports whether it has. The controller takes a report only if its map has the
last such change. Until then the member is "catching up", `node list` shows slots for a draining node, and `node remove` waits.
A change of a group's members makes that group merge too, since a slot can move onto a substitute.

| Option | Result |
|---|---|
| A node merges when it sees that it was listed as down | Misses a partition from one gateway, which the map never shows. |
| The gateway sends its notices at SIGTERM | Misses a crash. |
| The voters tell the absent member | They do not know who will vote, and their memory is as volatile. |
| Members compare digests every few seconds | Not built. It costs an idle cluster as much as a failing one. |

## What failed
Two planted bugs, a stale and an empty node that vote at once, went unnoticed afterwards: the other members' merges spread the
delete that the test relied on them lacking. The test now cuts those members off from its holders, and the mutations skip the new merge too.

## Cost
One merge of every group for each change of a node, at the sweep's pace of 2 ms per group and node. The status is `warning`
for that long after a node is added, drained or restarted.

## Tests
The three cases of `MissedCommitTest` fail without the fix. `spec/health.pml` has the rule, with each part as a planted bug.
