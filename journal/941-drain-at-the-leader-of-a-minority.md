# The leader of a minority acknowledged a drain that was then lost

## How it showed
Journal 741 left it open, from reading. With two leaders on copies of one etcd, the one with three of twelve nodes acknowledged the drain of a dead node. A recovery
selects the other history, which lacks it.

## Cause
Such a drain needs only the nodes that are up, so that it works after the loss of most nodes. The leader took every node without heartbeats for lost.

## Fix
If the nodes that are up hold no majority, the leader calls the others before it commits. One that answers, and sends no heartbeat within a second, is not lost, and the drain is refused.
Nodes that wait for the admission of their storage do send heartbeats. Comparing the nodes' histories lost, because the other leader may not have written an epoch yet.

## What remained
If a partition also separates the leader from all those nodes, nothing distinguishes them from lost ones. The recovery now keeps such a drain (journal 1220).

## Cost
Such a drain takes up to a second longer, and a node that runs with a hung device must be stopped first.

## Test
`CopiedEtcdTest.LeaderOfAMinority*` fails without the fix.
