# Nodes that kept restarting collected no garbage

## Problem
The review in journal 370 noticed that due times are in memory. If three or more holders restarted more often than `collection_delay`, deleted
objects kept their space: the proof that the other members had collected a version allowed for only two such nodes, and the checks of segments
never became due.

## Fix
A process that is younger than `collection_delay` stores the wall time at which it finds a version overwritten, and again when a reader pins
it, at most once a second. A later process erases the shards once the delay has passed since that time, if every member that is up answers and
none has a pin. The checks of segments that a process finds at its start run after 2 s; they wait for the head's shards anyway.

| Option | Why not |
|---|---|
| Allow more holders in the proof | Three copies of a small object may be all that were written, so their presence proves nothing. |
| Add up uptime instead of using the wall clock | A node reviews a key about once per process, a second after its start, so a minute would take dozens of restarts. |

A wall clock that jumps forward between two processes can end the delay early, on a version that is overwritten and that no member has pinned.

## Cost
One small write for each overwritten version that a process finds during its first `collection_delay`, for at most 100,000 versions.

## Tests
`RestartLoopTest.DeletedShardsAreErasedWhileNodesKeepRestarting` failed before the fix. The suite also restarts all nodes, with pieces and with
an open reader.
