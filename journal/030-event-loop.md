# The real runtime's event loop

All figures are from real sockets on loopback, on a 32-core virtual machine that ran other builds meanwhile (load
average 15 to 22 unless stated). Command: `build/bin/real_runtime_benchmark`.

## Problem

A read is about a dozen small messages and several disk timers, so the loop's cost per message and per timer is a large
part of the CPU per request. The gateway and the controller also need an Asio `io_context` for HTTP.

## Options

The first three were judged from the source of Asio 1.81 and the manual pages, and not built.

| Option | Finding |
|---|---|
| Everything on Asio's reactor | `async_receive` tries a `recv` first, so every message costs one more that fails with EAGAIN, and each connection needs its own buffer. `async_wait` avoids both but calls `epoll_ctl` per wait. The timerfd is set again after every expiry. There is no hook for the end of a pass. |
| Our epoll outside, Asio's inside | Asio's epoll descriptor is private, and posted handlers do not make it readable. |
| `epoll_pwait2` instead of a timerfd | Starts and cancels a kernel timer on every sleep, needs Linux 5.11, and cannot be nested in Asio. |
| **Our epoll alone, nested in Asio's only if the process asks for the `io_context`** | Chosen. A node's pass is one `epoll_wait`, one `recv` per readable socket and one `send` per written socket. The timerfd is set only when the next expiry moves earlier or has passed. |

CPU per iteration in µs, client and server pinned to one core, three alternating runs:

| Iteration | epoll alone | nested in Asio, both sides |
|---|---|---|
| One round trip of 100 B | 17.7, 17.8, 17.3 | 21.0, 21.1, 21.2 |
| Nine, on nine connections | 110, 117, 109 | 113, 118, 121 |
| Nine of 87 kB | 396, 485, 415 | |

So nesting costs a gateway about 1.7 µs per pass, and a message costs about 6 µs even without a wake-up. Sending fewer
messages is the remaining lever. A wrong first reading: unpinned, one run showed 23 against 106 µs, which pinning did
not reproduce.

A 100 µs timer ran 36 µs late at p50 and 121 µs at p99 (one run, unpinned).

## Input before timeouts after a pause

SIGSTOP can fall between `epoll_wait` and the timers. Running timers up to the current time would then expire every
timeout although the replies wait in the sockets. A pass therefore runs timers only up to 1 ms past a time that
provably precedes its `epoll_wait` result: the start of the pass, or the timerfd's expiry if the timerfd is among the
events. The event array has room for every socket, so one pass collects all input.

## mimalloc: no gain at low load

It was linked later, when a profile at the headline load showed 13% of a gateway in `_int_malloc`
([13](013-cpu-per-request.md)).

`tierq bench` on real processes (11 nodes of 4 disks, 9,850 requests/s, size scale 256), with and without
`LD_PRELOAD=libmimalloc.so.2` (2.0.9), alternately:

| | glibc | mimalloc |
|---|---|---|
| CPU per request in µs, load average 65 to 77 | 469, 281, 290 | 288, 340, 693 |
| The same under `perf record`, load average 4 to 9 | 631, 483 | 640, 540 |
| Share of samples in the allocator, whole run | 4.7%, 4.9% | 5.1%, 6.1% |

The first row is noise: its two worst runs did not reach the offered load. The profile shows no gain, and caps any
allocator's gain at 5%. The kernel had 47 to 58% of the samples and RocksDB 15 to 20%, preload included.
