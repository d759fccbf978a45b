# Later pings

## Problem
On 600 nodes with disks of 32 ms, a request cost 0.45 pings. A node is pinged after two I/O times without input, and a shard's read alone takes nearly that.
A ping needs no disk, so it could be sent at the last check before the timeout, and a paused node would be avoided just as soon.

## Attempts
| Variant | Setting | Pings per request | Other effects |
|---|---|---|---|
| The ping gets a quarter of the timeout (9e635437) | Real processes, hard disks, 24 nodes, 40 gateways, three alternating runs | 0.15 to 0.09-0.11 | It has only 10 ms, and 1-3 live nodes per second counted as silent, against none |
| Only if that is 20 ms and four round trips (42ae0e04) | Simulator, disks of 32 ms, 75 nodes, 60 gateways, a pause of one node | 0.50 to 0.12 | The same latencies, through the pause too |
| The same, once shard I/O sent no ping within its expected duration (70120c77) | The same | 0.12 to 0.06 | None |

Both were reverted (c494d9e2). The remaining gain is 0.4% of the calls, needs a second rule, and exists only for I/O times of 20 ms or more, which no real disk has.

A notice from the server, in place of the ping and its reply, was not built. Counted with its acknowledgements, it saves about one packet per ping.
