# A short stall of busy nodes fed itself (C3)

## The problem
One of three runs of `node-loss.toml` for 100 s had a p99 of 80 ms in second 43, 540 ms in second 53 and 2.6 s in second 58, and failed reads from second 69 to its end ([1845](1845-figures-of-0.7.0.md)).
The status named a lack of CPU time. No logs were kept, and the scenario needs 20 cores, so I looked for the pattern at a twelfth of its size: in the simulator with `[cpu]`, and on four real cores.
**I found and removed two causes of this pattern: the cost of collection on real processes, and a loop of retries in the simulator. I could not show which of them, if either, caused that run.**

## Guesses
All rows but the first two are from the simulator: 18 nodes with one disk, 5,000 requests/s.

| Guess | Result |
|---|---|
| All nodes flush or compact at once | The memtables' sizes are drawn at random, and flushes and compactions have 5% of a node. Not pursued. |
| Collection begins everywhere at once | It does, and it fits the failures from second 69 on. Saturated real nodes with 0.7.0's storage lost 33-54% of their goodput at that point in three of three runs, and the new ones at most 3% ([2364](2364-what-a-node-costs-now.md)). It does not explain the stalls before second 60. |
| The clients' retries keep a gateway busy | With 12% of headroom, a pause of 2 s fails requests for 15 s, and then the backlog is gone. There is no second stable state. |
| A pause of one or two nodes | With 20% of headroom and a long `out_timeout`, nothing fails. |
| The pause exceeds the scenario's `out_timeout` of 2 s | Then 10-20% of the goodput is missing for the half minute in which slots move out and back. The returned nodes' sweeps added to that ([2362](2362-cheap-collection.md)). The stall in second 58 was long enough. |

In the last case, goodput sometimes fell further, to a tenth, and stayed there, in 0.7.0 too. A pause of all nodes for 300 ms, as a busy host makes, does the same at once, with no slot moving.

## Cause
The counts by message type showed 22,000 `LocateShard` and 14,000 `ReadShard` calls per second for 400 successful requests.

The backlog of the stall makes a node's pass longer than the suspect timeout of 40 ms, so the gateway takes the node for silent. With four of nine silent, a stripe's read gave up, although its replies were on their way.
The next attempt locates nine shards, reads six and looks the record up. It did not come from the retry budget, because replacing a silent node is free, and the start window bounds only a request's first round.
Those calls kept the passes long.

## Fix
| Option | Verdict |
|---|---|
| A longer suspect timeout | It would delay the way around every dead node. |
| Let nodes announce a long pass | A new message, and a descheduled node cannot send it. |
| **A read without a replacement waits for its silent nodes, unless the retry budget pays for an attempt** | Chosen. With budget, nothing changes. The wait ends after 2 s without a reply, in case a frame was lost. |

| Simulator, 40 s | Failed requests before | After |
|---|---|---|
| All nodes paused for 300 ms | 161,096 | 79, of which 76 are the capped tenant's |
| Six nodes paused for 1 s | 156,788 | 10,236 |
| One node paused beyond `out_timeout`, two seeds | 87,403; 85,411 | 10,416; 11,391 |
| Two nodes paused beyond it | 38,819 | 31,058 |
| No fault, and CPU time for 75% of the load | 64,876; goodput collapsed at the end | 42,309 |

`CpuShortage.GoodputReturnsAfterAShortStallOfBusyNodes` has 147 successes in its last 2 s without the fix, and needs 3,058. Seeds 1-16 of the campaign's `faults` and `congestion`, and 1-8 of `availability`, pass.

## What remains
- **Real processes did not show this loop.** With 10 nodes on four shared cores at 8,300 requests/s, a pause of 500 ms left 0.7.0 overloaded for the remaining 19 s, and 21,219 requests failed. The new code recovered within 9 s, and failed 48, about the capped tenant's share.
  But 0.7.0 made 11.1 calls per request there, so it lacked headroom. That is one run each. The simulator's nodes have a fortieth of a core and unchanged timeouts, which favors the loop.
- With 12 real nodes on one core and too much reserved load, 0.7.0 took 310-530 µs of the nodes' time per request, against under 200 below saturation, with no more calls. Its profile had more sending, so smaller batches are my guess.
  The new code took 110-176 µs in two such runs, in which other programs had most of the core.
- Slow writes probe their holders, which keeps them slow. With half of the requests writes, a pause of five nodes left 83% of the goodput and 33 calls per request instead of 20; a later commit had 93%.
  The simulator charges a probe as much as a commit, so this overstates it. One probe per node could serve all writes that wait for it.
