# The HTTP server: readiness instead of completions

## Problem
Request logic is written as `Task` coroutines, which are cancelled by destroying their frames. Beast's asynchronous
reads and writes hold pointers into the caller's buffers until their handlers run. Closing the socket is not enough
under TLS: a lower-level read that has completed but not been dispatched still decrypts into the caller's buffer.

## Options
| Option | Result |
|---|---|
| Beast's asynchronous operations, with all buffers in shared state | Not built. Stripe buffers would have to be shared with Asio or copied. |
| Non-blocking calls, with Asio only reporting readiness to a weakly referenced `Signal` | Chosen. No buffer is ever lent, so any suspension point can be cancelled. |

Beast still parses. Only its `basic_parser` is instantiated, in one translation unit, and a body with a Content-Length
is read straight into its stripe. The price is one `epoll_ctl` per wait: 2% of the gateway's CPU in 4 KiB GETs.

## Measurements
Real processes, nine nodes on tmpfs, disk model off, real sizes; wrk with 32 connections, 64 keys and SigV4 with signed
payloads, one run of 3 s each. The 32-core machine had a load average of 34 from other work, so these are rough.

| CPU per request | Gateway | All processes |
|---|---|---|
| GET 4 KiB | 55 µs | 165 µs |
| PUT 4 KiB | 155 µs | 881 µs |
| GET 512 KiB | 499 µs | 1,888 µs |
| PUT 512 KiB | 3,062 µs | 14,787 µs |

In the small GET, authentication is 1.5% of the gateway's samples and the kernel 74%, so the S3 layer has little left to
give. In the large PUT, libcrypto is 46%: the MD5 that the ETag requires and the SHA-256 that the client signed.

## Hashing stalled the event loop
The first version hashed each 1.5 MiB stripe in one call and went on to read the next, and a fast client always has the
next one ready. One connection's 4 KiB GETs during a 700 MiB PUT, three alternating runs at a load average of up to 80:

| Version | p50, ms | p99, ms | PUT, s |
|---|---|---|---|
| Whole stripes | 3.6, 44.6, 30.4 | 101, 77, 79 | 9.3, 3.5, 3.9 |
| Return to the loop every 128 KiB | 4.8, 5.4, 6.9 | 131, 26, 20 | 3.8, 3.1, 3.4 |

The first pair shows no gain, and overlapped with other heavy work. Slicing stayed. A hashing thread would remove the
rest of the interference and was not tried. CRC64NVME uses Boost's table-driven CRC, since ISA-L 2.30 lacks it.

## Slow clients
A timeout per stripe would demand 77 KB/s on each of the aws CLI's ten connections, and a timeout per read lets one byte
every 19 s hold a connection for ever. The stream counts only time spent waiting for the peer, and renews the timeout
after each 16 KiB.
