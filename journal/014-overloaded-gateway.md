# An overloaded gateway served nothing

## Problem

On a machine shared with compilers, the gateways of `node-loss.toml` had about half of the CPU they need. Goodput did not
halve. It fell to zero for over ten seconds, with errors such as "only 3 of the 6 required shards are reachable" while all
nodes were healthy. Real processes, size scale 256.

## Cause

From the logs and the code, not from a trace: a pass of the event loop read every waiting request, so a backlog made
passes last longer than 40 ms. Nothing is sent until the end of a pass, so the gateway's own pings went unanswered and it
judged every node silent. Each request then retried, which lengthened the next pass. The lookup's fixed 3 ms timer
([12](012-read-path.md)) added four messages to most requests at the same moment.

## Options

| Option | Verdict |
|---|---|
| A longer silence timeout | Moves the cliff, and slows the reaction to a paused node, which has 100 ms in all. |
| Judge silence by when input was last collected | Still wrong after one long pass followed by a short one. |
| Bound what a pass reads from clients, and always drain the nodes' replies | Chosen: 4 KiB per connection, plus the rest of a large frame. |

## Result

On 18 cores of the same busy machine, one 16 s run each:

| Build | Requests per second during repair | Stripe-read p99 during repair |
|---|---|---|
| Before, with pinned processes | 12,700 at the worst sample, with 44,000 failing | over 1% failed |
| After both changes, not pinned | 58,500-59,300 | 312 ms |

The runs differ in pinning too, so they do not separate the causes. CPU is still not scheduled between tenants: a gateway
without enough of it delays all of them.
