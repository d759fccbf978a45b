# What a gateway does without its sequencer

**Problem.** No request may wait for a dead sequencer, and gateways that cannot reach it must not each serve a tenant's
whole reservation.

**Decision.** The sequencer gives each gateway a share of each tenant. A gateway that hears nothing serves that share from
its own `FairQueue` until another sequencer answers. Limits do not depend on this: the quota claims keep them.

`spec/fallback.pml` checks the shares: 4 checks hold (up to 543,485 states), and each of 4 planted faults is found.

## What failed

- Shares rose after a delay that was meant to let the other gateways learn of their lower ones. The model checker found the
  run in which they have not. A share now rises only after every other gateway has acknowledged its own.
- A fallback bounded by the window alone gave two tenants a ratio of 4.7 where their weights were 16 to 1. It is now paced
  by the last rate of virtual time that the sequencer reported.
- With 2 of 12 nodes paused for 500 ms every 1.2 s, tenants got 109% of their reservations. A sequencer that returned
  counted its absence as the tenant's savings, although another had served that time. It now drops them.

## Result

Simulator, `failover_test.cpp`: when the sequencer dies, pauses or loses every report, the longest gap between completions
is 51 ms, and a tenant below its reservation waits at most 5 ms.
