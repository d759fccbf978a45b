# An earlier holder stood in for shards that it never had

## Problem
A moving slot counted as whole while its earlier holder was up. The independent checks of 0.5.0 showed four ways in which
that was wrong:

| Check | Trigger | Result |
|---|---|---|
| Data lifecycle | The holder returns after `out_timeout` | Healthy with 22 stripes of 7 shards; two losses destroyed 26 objects |
| Storage | The new holder gets an empty disk | Healthy with 11 of 30 stripes short |
| Storage | The new holder has not copied its records yet | `node remove` accepted its substitute |
| Core, second check | The new holder pauses for 2 s | Healthy, and the missed shards waited behind the move |

## Cause
The earlier holder has nothing that was written since it last took part. For a dead one, the planner even took its
completeness from its last report.

## Fix
A source is complete only if it is up at the move, and only until the new holder is emptied. A member that has not checked all
its records may depend on any node. The new holder lists the missing keys from its own tenure apart, repairs them with repair's
priority, and the slot counts as missing meanwhile. After a change of a node it copies its remaining records at once, to find them.
The status counts one moving slot of a group as whole at most, which covers the flags that 0.5.0 has stored.

Turning every move into a repair after any change of a node lost: it would name missing shards that exist, and take the tenants' disk time.

## What failed
At first a new key whose repair failed once went back to the move's queue. In the test the slot then counted as missing for the
whole move. Such keys now keep their priority, and are retried in turn.

## Cost
`node remove` waits for the record copies of all moves, not only those that concern the node.

## Tests
The three cases of `EarlierHolderTest`, and `MovingSlotTest`, fail without the fix.
