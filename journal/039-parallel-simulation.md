# Parallel simulation

## Problem

At 600 nodes a request costs about 200 µs of CPU, twice as much as at 18, because a process's memory has left the caches
before its next packet. The 60 million requests of `huvela.toml` would take over three hours on one thread.

## Decision

Conservative windows, with the network's minimum latency of 50 µs as lookahead. At 2 million requests per second a
window has about 100 requests, or 20 ms of work.

The important choice was to make the result independent of the schedule, instead of making the schedule deterministic.

| State | Was | Is |
|---|---|---|
| Connections | One link table; each side read the other's `open` flag | Each host has its own ends. A frame for an unknown end gets a reset, as in TCP. |
| Jitter and faults | One generator | One per host |
| Order of equal arrival times | Order of insertion | Sender index, then the sender's sequence number |
| Trace hash | One | One per process, combined in index order |
| Send backlog | Counted down by the receiver | Counted by the sender while the receiver is paused, which only the supervisor changes |

So a mailbox can be a vector under a spin lock, filled in any order. Any thread may run any group, and a window with few
events runs on the calling thread. The time-ordered mode that tests use gives the same trace hash as 1 or 4 threads,
under kills, pauses, partitions, loss and resets (`SimRun.TheTraceDoesNotDependOnTheThreadCount`).

Two things share state. The controllers share the model of etcd, so they form one group that keeps time order. The
supervisor may touch anything, so its events end a window and run alone. It used to reschedule every process after each
of its passes, which would pull every process's cache lines to one core 17,000 times per simulated second; windowed
runs skip that.

## Rejected, by reasoning only

| Option | Why not |
|---|---|
| `std::barrier` with a fixed set of processes per thread | Every window waits for every thread, also for one that is descheduled and has not started. With work stealing, only a thread that holds a group can delay a window. |
| A longer latency, for longer windows | 250 µs would add over 1 ms to a read, and change what is measured. |
| Optimistic execution | Coroutine frames cannot be rolled back. |

## Measurements

On the 4 s scenario of the [previous entry](038-simulator-speed.md), at 60,000 requests per second:

| Threads | Wall time, s | CPU time, s |
|---|---|---|
| 1 | 26.9, 30.4, 31.3 | 27.1, 30.6, 31.5 |
| 3 (the default) | 13.6, 14.1, 15.4 | 36.3, 38.2, 41.5 |

On `huvela.toml` with 12 threads, as shares of the profile. The machine was too busy for timings to resolve these.

| Change | Before | After |
|---|---|---|
| Prefetching a window's receivers, connection ends and handlers in stages | `deliver_packet` 6.2% | 2.9%, and 0.9% in the prefetch |
| Tenants by hash instead of two trees | `find_in` 2.5%, and part of `memcmp`'s 1.8% | Both under 0.7% |

## On a busy machine

With a load average of 40 on 32 cores, 10 threads got 2 to 4 cores in all. The CPU time per request stayed at about
225 µs, against 210 µs on 9 cores, so the run slowed in proportion and did not collapse.

Our first guess was that `sched_yield` in oneTBB's wait loop gave the CPU away, and that `nice` would help. Neither a
spinning `sched_yield` nor `nice` changed much.
The causes were in the kernel:

- Autogroup scheduling gives all the threads of one login the weight of one thread, whatever their nice values.
- With no idle CPU, woken workers were stacked: 12 threads on 6 CPUs, runnable but waiting for 4.0 of the 9.8 cores that
  they asked for. Pinning each to its own CPU with `taskset` raised 5.8 busy cores to 8.2-8.7.

The simulator does not pin its threads, because two runs on one machine would choose the same CPUs.
