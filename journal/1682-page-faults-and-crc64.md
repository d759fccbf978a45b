# Page faults of large GETs, and CRC64NVME

The method is that of [1680](1680-https-in-whole-steps.md).

## Page faults

After the changes to TLS, a GET of 512 KiB cost the gateway 1.3 times as much over HTTPS, but one of 8 MiB still twice as much.
Page faults had 46% of its samples, and 16% over HTTP. mimalloc returns freed memory to the kernel after 25 ms. The stripes of a
transfer are freed and allocated in bursts, and presumably the slower client of HTTPS stretched the gaps beyond that.

| Gateway, µs per GET of 8 MiB | 25 ms | 1 s | Never |
|---|---|---|---|
| HTTP, two runs | 7,282; 5,064 | 6,451; 4,289 | |
| HTTPS, two runs | 15,311; 7,887 | 8,060; 6,087 | 9,083 in the first |

Gateways now wait for a second. Never returning memory gains no more. Their resident memory after these runs rose from 99-101 MiB
to 110-117. Requests of one stripe showed no gain, and neither did nodes, which keep the default.

## CRC64NVME

Current AWS clients add this checksum to uploads by default. The load generator does not, so no profile of ours showed it.
Boost's table takes one byte per step: 1,350 µs for 512 KiB, about as much as all the rest of a PUT at the gateway.

Debian 12's ISA-L lacks the polynomial. So `crc64.cpp` folds four lanes of 16 bytes by carry-less
multiplication, with two constants that it computes at compile time, and leaves the last 64 to 127 bytes to the table. That takes 49 µs
(three runs of the function alone). Wider registers could save at most that much more. Other CPUs keep the table.
