# The pieces of a replaced object were deleted under its reader

**Found by** the independent checks of 0.5.0's background work and storage, by reading the code.

**How it showed.** A GET of a replaced object ended early, although it never paused. One trigger was latency spikes at one
node. The other was a move of the head's slots.

**Cause.** The node that checks a segment counted the head's shards to learn whether a reader still pins them, and took two
kinds of silence for absence: calls that timed out, and new members, to which overwritten shards do not move.
`Collector::is_collected_elsewhere` had the first mistake too.

**Fix.** Both need an answer from every member that is up. A member records a pin whether or not it has the shard, and
reports it. Storing the head's locations in the check would have changed a stored format, and missed later moves.

My first version let a pin protect an expired write too, so an open writer kept its garbage for ever. A pin now counts only
for a version that was replaced.

**Cost.** A member that is up but unreachable delays this collection.

**Tests.** `SpreadObjectTest.AReplacedVersionStaysWhileItsGroupMoves` and `...WhileTheCheckingNodeHasLatencySpikes`.
