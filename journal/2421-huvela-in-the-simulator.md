# huvela.toml in the simulator

**Target.** `scenarios/huvela.toml` runs and holds every promise: 600 nodes, 1,200 gateway threads, 3,000 tenants, and 2 million requests/s for 30 s. [1730](1730-what-grows-with-the-cluster.md) stopped it in its preload.

**It is not met: the whole scenario has no verdict.** It needs about 88 GiB and 18,000 s of CPU time, by extrapolation. These runs had 45 GiB and two cores of a machine with a load average of 45-90.

## The runs
| Run | Commit | Result | CPU time, s | Resident, GiB |
|---|---|---|---|---|
| The whole scenario, with only the limit of `capped` | 46f6a0cc | 40 GiB before the first object; stopped at 43 GiB in the preload | 300 | 43 |
| All processes at the full rate, with 110,000 objects and only that limit | d0674b42 | Stopped after 0.4 s of load, without a failed request | 610 | 40 |
| The same with all limits, for 1 s | de0f0e61 | 2,019,973 requests/s, 10.4 calls each, a stripe-read p99 of 3.5 ms and no failure. `saved` and `answered` held; the others need 10 s. | 840 | 39 |
| A twelfth, for 30 s: 50 nodes, 96 threads, 250 tenants, only that limit | d0674b42 | `saved`, `answered`, `reservation`, `limit` and `repair_floor` held | 1,170 | 4.4 |
| **A sixth, for 30 s:** 100 nodes, 200 threads, all 3,000 tenants with their limits | ceef50dc | 336,771 requests/s. The same five held, and **`overload` broke**. | 2,520 | 12.3 |

The last three had the changes below. A fraction divides the nodes, gateways, clients, keys and cold objects, and the cold bytes of a node, so that its repair takes as long.
In the sixth, the stripe-read p99 was 2.7 ms before the loss and 3.8 ms during repair, and redundancy returned in 13 s. `degraded`, `weight` and `isolation` are not exercised by this scenario.

## What broke in the sixth
The cluster held 19,289 queued requests when repair began, and over 15,000 for seven seconds, against a bound of 16,667. A disk that rebuilds shards has three workers with six reads each. The lost node's 1,200 slots
make nearly every disk of 100 nodes such a target, which is up to 216 reads per node, and the bound allows 167. At 600 nodes, 1,200 targets queue at most 21,600 of 100,000, by calculation, so the full scenario should not show it.

`KnownIssueMargin.RepairOnEveryDiskStaysWithinTheQueueBound` shows it on 60 nodes: 11,704 against 10,000, and 11,671 with 0.7.0. No fix was tried. Two workers would meet the bound, but leave less repair I/O queued.

## Memory
A sampled heap profile gave these parts at 46f6a0cc. The last three rows are 30 times those of a run with 20 nodes, after 20 of its 30 s.

| Part | Each | In all, GB |
|---|---|---|
| The map's 80,000 groups | 9 MB in each of 1,800 processes | 16 |
| Small-object hints | 4.2 MB per gateway thread | 5 |
| Limit sessions, since removed for clusters with brokers | 1.2 kB per tenant and thread | 4.3 |
| Sequencer flows, tenant tables and CPU accounts | 1.5 kB per tenant and thread | 5.5 |
| A node's stored map, tenant table and memberships | 6.5 MB per node | 3.9 |
| Simulated indexes and logs | | 22 |
| Record caches and pending releases | | 11 |
| The history | 64 bytes per attempt | 3 |

`tierq bench` had estimated less than half of the total, so a machine of 64 GiB accepted the scenario and would have run out of memory. It now counts tenants at each gateway thread, and the keys and writes of a simulation
(`CheckMemory.Counts*`). The estimate is still 15-25% low.

Sharing one copy of the groups among processes would save 16 GB. It was not built: a reference to a group would dangle where it is now only stale, and the rest would still not fit in 64 GiB.

## Time
At full size a request is 25 frames and takes 275-340 µs: 53% at the nodes, 37% at the gateways and 4% at the clients. A preloaded object takes about 600 µs.
Within a window of 50 µs each process handles two or three frames, so nearly every access misses the cache. The profile is flat: the allocator has 12%, and the simulator's own functions about 15%.
Two functions of the roles stood out, both linear in the gateway threads: `ClaimTable::read_claims` with 5.5% for one limited tenant, before the brokers, and `Sequencer::update_tenant` with 1.9%.

Temporary counters timed each group of processes in each window, and assigned the groups to 32 threads. That models 32 s for a simulated second, at an efficiency of 70%, and about 24 minutes for the whole run.
The start is nearly serial, about 90 s, because the processes decode their maps in different windows. No run on 32 cores has confirmed this.

| Change | Share of the samples, before and after |
|---|---|
| A thread reuses the buffers of the packets that it has delivered, except under AddressSanitizer | The allocator: 12.0% to 9.2% |
| A process's packets and handlers are prefetched just before their window, not on receipt | Delivery and the trace's hash: 5.2% to 3.0% |
| A disk of the default capacity does not sum its files for each batch | Over 1.2% to none |

Together they took 7% and 14% less user time in two pairs of runs on 120 nodes, with the same trace. A log entry's allocation also lost its slack; that gain was not measured.

## The load on real processes
The load generator seemed to take cores from the saturation search. Against a stub gateway it needs 3.8 µs of user time per native request, and one process sent and verified 200,000 per second.
Its three cores are reserved whatever it needs, so it was not changed.

On 600 nodes, `tierq load` took 57 s to write 750,000 objects, and 28 s to read them back. That network is bound by packets, and the keys of one group could share theirs if they were sent together.
That was not built: it would also store each group's shards next to each other, which flatters repair on devices.
