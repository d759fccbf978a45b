# Hot keys and slow uploads

## Writes of one key

A small object has four disks. A tenant that reserves more than they can write, and spends it on one key, is still owed
its reservation. These options were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Nodes drop a queued shard when a higher version arrives | The higher version may never commit, and the dropped one then lacks its shards. |
| Spread a hot key's versions over substitutes | Every write still costs its disk time, and collection gets more work. |
| The last write to arrive at a gateway stands for the others | Not linearizable: its version lookup may precede another's start. |
| **One write per key and gateway at a time; a commit absorbs the waiting lower versions** | Chosen. |

Each write still looks up its own version. The members would ignore a commit below one that they hold, so acknowledging
that write without sending it produces no history that the protocol could not produce anyway. If the active write fails,
or its caller does not commit within 4 I/O times, the highest waiting one runs. The cost is that a write can wait for other writes of its key.

In the simulator, one key whose writes would need 32% of 24 disks gets its reservation beside a saturating tenant, with
a linearizable history (`HotKey` in `tests/qos_scenario`).

## Slow uploads

An upload is admitted before its body is read, so that a busy reply precedes `100 Continue`. It held its part of the
admission window meanwhile, so a few slow clients could block every tenant at that level.

| Option | Why not |
|---|---|
| Admit after the first stripe has arrived | The busy reply comes after the body. |
| Release the ticket and admit again | The tenant pays twice, and one whose limit equals its reservation gets half. |
| Queue again, with the tokens kept | The requests ahead may wait for the quota that it holds. |
| **Leave the window after 4 I/O times, and return ahead of the queue** | Chosen. |

Leaving at once would admit every queued upload in one instant. With the delay, a stalled upload holds the window for
about as long as a real request does.
