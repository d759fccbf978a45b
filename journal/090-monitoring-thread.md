# Monitoring on its own thread

## Problem

The plan was to attach the HTTP server to each role's event loop, as the S3 server is. But an Asio `io_context` adds system
calls to every pass of that loop, which a node had been spared, and formatting 30,000 tenants' metrics would stop the loop
that answers heartbeats.

## Options

| Option | Verdict |
|---|---|
| prometheus-cpp's registry and `Exposer` | Not built: atomics and locks on the request path, and a second HTTP server with a thread pool in each of 1,000 processes. The library's data model and serializer are used. |
| The role's event loop | Not built, for the reasons above. |
| A thread with its own runtime, which asks the role's thread for a copy of the counters | Chosen. It also lets `/healthz` report a stuck event loop instead of hanging with it. |

## Measurements

Real processes with idle tenants, on a machine that was busy with other work; three requests each, with `curl`. CPU times are
differences in `/proc/PID/task/*/schedstat`, so the role's thread includes its other work during the request.

| Cluster | Request | Reply | Role's thread, ms | Monitoring thread, ms |
|---|---|---|---|---|
| 12 nodes, 30,000 tenants | `/metrics/tenants` | 15.7 MB, 270,007 series | 44, 45, 45 | 305, 318, 181 |
| 12 nodes, 30,000 tenants | `/api/overview` | 13 kB | 9, 7, 7 | 1, 1, 1 |
| 1,000 nodes, 1 tenant | `/api/overview` | 183 kB | 96, 72, 100 | 4, 6, 7 |
| 1,000 nodes, 1 tenant | `/healthz`, as a baseline | 3 B | 23, 16, 33 | 1, 0, 0 |

At 1,000 nodes the cost is the status, which visits 133,334 groups. It is cached for 10 us per group, so any number of
viewers take about 5% of the leader's time. An idle node's monitoring thread had one voluntary context switch in its life,
against 2,935 of the role's thread.

## The dashboard

It is plain modules and SVG, embedded with `#embed`, so the build needs no JavaScript tools. The token is typed in and sent
in a header; a link that carries it would end up in terminal logs and browser histories.

Screenshots under load changed two things. A logarithmic latency axis hid a p99 that doubled at the loss of a node, so the
axis is linear unless the values span a decade. The heat map was uniformly 100% during repair, which takes all idle time,
so it starts with the tenants' disk time. Latency is shown by tier because one tenant at its limit made the p99 of all
requests 6.4 s, while that of reads was 70 ms.
