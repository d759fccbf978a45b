# The locations of rebuilt copies

**Found by** the independent check of [551](551-copies-on-spare-members-hidden-by-a-move.md), by reading the change, and shown on real processes.
Both need full members whose slots cannot move. 0.5.0 rebuilt no such copy at all. [723](723-merges-spread-locations.md) and [834](834-full-member-without-a-quorum.md) fix them.

| How it showed | Cause | Suggested fix |
|---|---|---|
| After an expansion, 40 of 1,500 objects got 503 with all their copies on running nodes. Five nodes had still run 0.5.0 during the rebuilds. | A member that misses a location never learns it: digests cover only versions, and a joining member copies from one source. By the code, two members can miss it without an upgrade too. | Let merges compare and spread locations. |
| With three other members down, a full member rebuilt no copy. | It commits the location first, which needs seven votes. | Write the copy anyway, and commit its location in a later pass. |
