# Two planted bugs needed a second fault to be caught

## Problem
The independent check of the health fixes read that `let_empty_node_vote` and `let_stale_node_vote` each planted two faults: an early vote, and no
merge after a change of a node. A member that voted too early but merged within 2 s would have passed.

## Cause
The test read only after that merge had made the member catch up.

## Fix
The test first reads while the restarted member cannot reach any holder of the delete. That read may fail, but must not return the value.
Each planted bug is one mutation again, as in 0.5.0, and both are caught.
