# Snapshots passed if their witnesses answered after 250 ms

## How it showed
The independent check of 0.6.0's storage overwrote 100 objects while no controller led, and restored seven of nine volumes from snapshots. The two current nodes were up, behind a
link with a round trip of 130 ms. All seven passed. In my repetition, all 100 objects stayed old, also with the current volumes back.

## Cause
A node asked its witnesses once, for 250 ms including the handshake, and then registered whether or not one had answered.

## Fix
The node repeats the query every 250 ms and accepts late replies. It waits up to 10 s for a witness that the map marks up. For one that is marked down, which may be paused or starting, it waits
up to 2 s, unless the connection fails. The refusal of 0.5.0 counts as an answer. No message has changed.

Waiting for all witnesses but two would not do: the six other snapshots answer at once.

With the fix, two snapshots join anew, five wait, and no read is stale.

## Cost
Seconds from a node's start until it serves, under a leader that has not heard its last process. One run each, on real processes:

| Witnesses | Before | After |
|---|---|---|
| All up, all of 0.5.0, or one killed | 0.2 | 0.1 |
| One paused | 0.3 | 2.1 |
| One up, but cut off from the node | 0.5 | 10.1 |
| Six start with the node and the controller, and two stay down | 0.8 | 4.0 |

A witness that is silent for longer still counts as down (journal 1080).

## Tests
`RunningWitnessTest.ThirdCopy*` fail without the fix. `NodeRegistersWhileAWitnessIsUpButUnreachable` checks the bound.

**Further costs,** from the independent check of this fix. The wait counts as silence, so a node that returned after 52 s and could not reach two witnesses went out, and its
slots were rebuilt. That stays: exempting the wait would let a node that restarts during it postpone its repair without end. One node that accepted no connections
delayed a cold start from 2 to 11 s, in 3 of 6 runs. A waiting node logs nothing.
