# Writes got 507 although enough nodes had space

## How it showed
| Found by | Situation | Result |
|---|---|---|
| The second independent check of 0.5.0's core | Exactly 8 nodes have space, and one pauses for 0.5 s | 20 of 20 PUTs get 507 at once. |
| The independent checks of its disks and lifecycle | 28 of 40 nodes are full, or 24 of 33 | 60% to 80% of the PUTs get 507. |

## Cause
A stripe that was short of disks returned its last error, and skipped its retries if that was a refusal for space. Those
refusals also used up its 27 writes, so it never reached most of the nodes that had space.

## Fix
The writer answers 507 only if the nodes that have not refused are too few, counting those that are silent or down but not
out. Refusals no longer count against the 27 writes. A gateway thread remembers each for 1 s and skips that node as a substitute,
so a full cluster does not get every shard sent to every node. Fullness in the map lost: it changes the stored format, and
a gateway without controllers would not learn it.

## Cost
If the missing node does not return, the write now fails after 8 s with 503 instead of at once. Space that a substitute has
just freed may go unused for 1 s.

## Test
`FullNodesTest`: `AWriteWaitsForASilentNodeThatHasSpace` and `WritesFindTheFewNodesThatHaveSpace` fail without the fix. The
third test guards the prompt refusal.
