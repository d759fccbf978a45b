# The endpoints lagged a stopped node, and a checker lagged the status

## The dashboard and the metrics
A known issue of 0.7.0: for a second after a node had stopped, they showed `healthy`. Unlike `tierq status`, they wait for no round of heartbeats.

| Option | Verdict |
|---|---|
| Confirm each scrape with every node | Not built. Such calls once [stopped a large cluster's leader](2144-status-calls-stopped-the-leader.md). |
| Count a node as not responding once the connection of its last heartbeat has closed | Chosen. It changes only the status, and the next heartbeat ends it. |

A pause, a partition or a power loss closes no connection, so the lag remains for those, with `KnownIssueStatus.EndpointsShowAPausedNodeAtOnce`.

`ConfirmedStatusTest.EndpointsShowAStoppedNodeAtOnce` failed without the fix. `ShowsANodeThatHasJustStopped` needs a node that only the unconfirmed status misses, so it now cuts the power instead of killing the process.

## The campaign's check of unprotected racks (J45)
**Found by** the [release checks of 0.7.0](1855-release-checks-of-0.7.0.md), in seed 900243 of the part `racks`. The checker requested the status, and then judged a write that had been acknowledged 227 ms after that request.
It now skips a key in a round if a write that was pending at the request has replaced its record. The next round judges that record. Every record that it judged before and that existed at the request is still judged.

There is no test of this race: the messages have changed since that seed showed it.
