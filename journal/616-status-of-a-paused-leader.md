# A leader that had been paused reported its old status as healthy

**Found by** the fault campaign's health invariant, in seed 13. It was not tried on real processes.

**How it showed.** A leader was paused for 5.7 s. Meanwhile a node was lost and another was emptied. After it resumed, it
reported `healthy` with a stripe at 7 shards; it noticed its successor half a second later. `tierq status` was right,
because it waits for every node, but the endpoints and `tierq top` do not wait.

**Cause.** The failure detector ignores the leader's own pause, so that it marks no node down for it. The status took
"not down" for "up".

**Fix.** Every status counts a node as not responding if its last heartbeat is more than 1.25 s old by the leader's
clock. Heartbeats wait in their sockets during a pause and then look new, so after a pause of 500 ms a node also has to
echo a new confirmation id.

| Option | Why it lost |
|---|---|
| Answer no status until the lease is renewed | A leader without a successor renews it, and still has the old reports. |
| Confirm continuously | Each new id costs one heartbeat of every node. |

**Cost.** One pass over the nodes per status, and one heartbeat per node after a pause.

**Test.** `ConfirmedStatusTest.ALeaderThatWasPausedDoesNotRepeatItsOldStatus`, which fails without the fix.
