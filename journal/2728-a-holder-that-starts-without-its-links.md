# A holder that starts without its links

**Found by** the independent check of the last fixes, as a lead. The fault model promised the current value or 503 if a holder starts within 6 s of the snapshots. A holder started after 3 s, could not reach the other members, and reads returned old values.

## Cause
The members count a holder only once it answers their merges. This one could not, and it also waited for its witnesses before it registered, so the map showed it as down.

## Why the promise was wrong
The other members get the same messages as after a loss of power, with two nodes that start behind a partition. The cluster must serve then, however long that lasts. The leader hears the holder, but a write count says nothing about other volumes.
To register the holder at once would only raise the wait from 6 s to 10 s, and would skip its own check for a rollback.

No code changed, and I did not repeat the run. The row now says that the holder must answer the others. The case belongs to the known issue of [unnoticed rollbacks](../docs/known-issues.md#unnoticed-rollbacks).
