# One runner for simulated, local and remote clusters

## Problem
Every action of a scenario has to mean the same in both runtimes, and all policies have to see the same load and the
same faults. Otherwise a comparison says nothing.

## Decision
The runner is a coroutine over `Runtime`, and reaches processes through `Testbed`: kill, restart, pause, partition, clock
offset and new nodes. Target selection, overlapping faults, sampling, the preload and the read-back are written once.
The load generators are controlled over RPC in the simulator too, so the simulator's tests cover that protocol.

- **Arrivals** come from one generator per tenant, seeded by the scenario's seed and the tenant's index. Retry jitter
  uses the process's own generator, so a busy reply shifts no later arrival. A test compares the arrivals of two policies.
- **Targets** are drawn per occurrence from the schedule alone. The runner therefore knows before the run which nodes
  will restart on a stale disk, and copies only those.
- **Killing a client** would lose the record of writes that may have been applied, and a later read of one would look
  like an invented value. A log written before each send would put a system call on the generator's hot path. Instead
  the runner stops the generator, collects its rows with the open attempts marked as cancelled, and then kills it. The
  cost is that the kill is late by a few round trips.
- **Cold data** has 1,200 to 4,000 shards per disk, with 192 real bytes per object. Shards of 4 MiB alone would give the
  headline scenario 6 objects per group (calculated), so the work per repair target would vary widely. It has 12 now.

## What went wrong
- The headline and the demo first had a tenant that saturates a small limit, to put the `limit` promise under pressure.
  `fifo` and `throttle` have no limits, so under them its closed loop took all idle disk time: 79% and 82% utilization
  against 66% under `dmclock` (demo, real processes, 2 cores, size scale 256). That handicaps the baselines.
  Without such a tenant `limit` was not exercised, so it now sends four open-loop writes per second.
- The demo first asked for 1,500 requests/s on 2 cores, guessing 400 us per request. At that rate little is batched, and
  a request cost about 900 us, measured while other work loaded the machine. It now asks for 600.
- The first real run with `add_nodes` found a race that the simulator's test had missed: a node that got the map before
  its metadata was synced sent cluster id 0 and never joined.
