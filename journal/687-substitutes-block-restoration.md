# Substitutes that were no longer needed blocked a restoration

## Problem
The independent check of the write protocol's fixes took pairs of nodes down during a slow PUT on 11 nodes, and let them return. With only
two other nodes down at its end, the PUT got 503: "only 7 of the 8 required shards were stored". 0.5.0, which counted nothing, had answered 200.

## Cause
Both nodes outside the group had taken shards of the head as substitutes. The members of those shards had returned, but repair ignores an
uncommitted version, so they held nothing. `WriteRound` counted the substitutes' shards as present, and so had no node for the two missing ones,
although two members were empty.

## Fix
When a round has no disk left for a shard, it writes a substitute's shard to its member. Once that is durable, the substitute's copy no longer
counts, and the substitute can take another shard. The acknowledgement still relies on 8 shards on 8 nodes, and the record lists both copies.

| Option | Why not |
|---|---|
| Give the empty member another shard | Its own shard then has no disk to go to, and repair later puts two on that node. |
| Always rewrite the shards of substitutes | It costs writes that are not needed, and loses the count of a present shard if its member is full. |

## Cost
One more write per freed substitute, only in a round that would otherwise fail.

## Test
`AcknowledgementTest.ARestorationFreesASubstituteWhoseMemberHasReturned` fails without the fix, with the same message.
