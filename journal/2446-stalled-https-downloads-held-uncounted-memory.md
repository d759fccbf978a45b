# Stalled HTTPS downloads held uncounted memory (J26)

**Found by** the work on TLS in [1680](1680-https-in-whole-steps.md), which recorded it as a cost. A stalled download held 256 KiB of records outside `buffer_memory`, and the manual sizes a connection at 64 KiB. That is 2 GiB at 8,192 connections.

## Cause
A step encrypted 256 KiB before it knew how much the kernel would take, and records cannot be taken back. The connection then kept the thread's large buffer. With one cipher suite, the test found 513 KiB.

## Options
| Option | Verdict |
|---|---|
| Smaller steps for all | It undoes the gain of 1680. |
| Smaller steps once a thread's stalled connections hold a bound | No system call, but one tenant's slow clients would raise every tenant's cost. |
| **Ask the socket for its free space** | One `getsockopt(SO_MEMINFO)` for each TLS step above 32 KiB |

A step has at least 32 KiB, so the socket still fills, which is when Linux enlarges its buffer. What the kernel leaves moves to a buffer of its own size.

## Cost
None that I could measure. On real processes and a shared machine, a gateway took 1,430-1,990 µs of CPU time for an HTTPS GET of 1 MiB before, and 1,430-1,860 µs after, in six runs of 300 requests each.
The memory was measured only in the test, on a Unix socket.

## Test
`TlsSuiteTest.HoldsLittleOutputForAStalledPeer`.
