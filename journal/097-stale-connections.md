# Requests lost on keep-alive connections

## Problem
A fault run on separate machines lost 10 requests within 10 ms of sending them, all to live gateways
([60](060-independent-check.md), finding 5). There was no packet capture, so each suspected cause was reproduced on real
processes on one machine. That shows which causes exist, not which one hit each request of that run.

## Nine after a power loss: the client's pool
In a private network namespace, the check's own client opened four connections. Loopback went down, the gateway was
killed, and its sockets were left to expire, so that no FIN arrived, as after a power loss. One request timed out, and the
gateway came back.

The first attempts reproduced nothing, because they sent one request at a time. urllib3's pool is a stack: the new
connection went on top, and three dead ones stayed below it. With four concurrent requests, one was disconnected after
2.0 ms. So the failures come when a process's threads all leave their timeouts together, as the record showed.

No server can prevent this, because the restarted kernel resets the connection. The check already emptied its pool after
a disconnect, for this reason, but a silent power loss shows as a timeout. It now does so after both, and excuses nothing
more than before. The reproduction then lost no request.

## One at the idle timeout: partly the server
Some race is inherent in HTTP/1.1. The server widened it in two ways, found with `client_timeout = "1s"`:

| Case | Before | After | Change |
|---|---|---|---|
| The header starts before the timeout and ends after it | 20 of 20 closed | 0 | The idle wait and the header had one timeout between them. Each has its own now. |
| 300 requests arrive while the gateway is stopped past the timeout | 0, 93 and 0 reset | 0, 0, 0 | A pass runs at most 256 Asio handlers before the timers. An expired wait now polls its socket once before giving up. |

What remains is a request that is on the network when the server closes: one round trip in each 20 s idle period. A longer
idle timeout would make that rarer, but idle clients would hold the 1,024 connections longer. A `Keep-Alive: timeout`
field was not added, since urllib3 has no use for it.
