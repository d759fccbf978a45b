# The realistic campaign again, and writes released too late

All figures are from the simulator, on modeled disks.

## The count
Commit 45055c95 breaks a promise in 251 of the `realistic` seeds 100001-101000, and 0.6.0 in 230. So credit and the changes of shedding gained nothing here. The run took 12.8 core-hours.

| Promise | Seeds that break it, of those that exercise it |
|---|---|
| `reservation` | 156 of 959 |
| `degraded` | 80 of 349 |
| `overload` | 45 of 204 |
| `weight` | 30 of 240 |
| `repair_floor` | 7 of 414 |
| `isolation` | 6 of 101 |
| `saved` | 3 of 965: 100556, 100757 and 100994. Each is an error with one node down. |
| `limit` | 1 of 602: 100974, by 3.8%, with GETs of several stripes and paused clients. |

## The largest miss without a fault
In seed 100268 a gold tenant that only writes got 7% of its reservation, although its writes took the disk time that it had reserved.
Its queue always held writes that were about to expire, and released the oldest whose shards could still be stored. The writer then refused that write, because its commit needs a latency allowance more.
The queue's `extra_time` did not learn from this, since it rises only when a request fails late, and these failed early.

| Option | Verdict |
|---|---|
| Serve the newest request while requests expire | Not built. When the demand stops, the rest of the queue expires sooner than at an ideal server. |
| Raise `extra_time` on these failures too | Not built. It needs a failure now and then to stay up. |
| The queue subtracts the commit's time, from the function that the writer uses (chosen) | Of ten seeds with large misses, 100268, 100228, 100645, 100156 and 100425 now hold. The campaign has not run again. |

## Patterns in the rest, not fixed
Among the 666 small seeds up to 100739, 8% of those without an event fail, and 29-33% of those with a kill, a failed disk, added nodes or lost feedback.

- **The end of a burst.** The commonest miss is a tenant that saturates for a while and then stops, mostly with a timeout of 1 s. Many of these miss a few requests. Presumably the ideal server works until 100 ms before a deadline, and ours needs the whole latency.
- **Partly lost feedback** (100061). The work at the disks grows from 0.4 s to 13 s for one group, and tenants with short timeouts fail behind it.
- **Nodes that return while 79% is reserved** (100261). Repair takes 25% and gold gets 85%. The moving slots probably count as empty disks, which sheds gold.
- **The queue bound** breaks mostly in large seeds, after a pause, by up to 92%.
- **Paused controllers** (100636). Their pauses do not count toward `out_timeout`, so repair starts 10 s late or more.
