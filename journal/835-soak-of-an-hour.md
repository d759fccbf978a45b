# Open: a soak of an hour shows no plateau of memory

`audit.py soak --duration 3720` ran 40e8a0d on real processes at size scale 1, partly on an overloaded machine. Of 995,584 requests, none
lost a write or broke linearizability or a limit. The tenant whose limit equals its reservation was up to 5.5% short.

| Median resident MB in minutes | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|---|---|---|---|---|
| Node 0 | 54.6 | 55.5 | 56.8 | 58.4 | 59.8 |
| Node 1 | 53.3 | 55.6 | 57.2 | 58.3 | 60.1 |
| Node 2 | 53.7 | 55.1 | 58.7 | 60.1 | 60.7 |

That is about 0.15 MB a minute, and it is not attributed. Tombstones and claims stay for `write_timeout`, which is an hour, so
a plateau may come only later. The next step is a soak with a short `write_timeout`.
