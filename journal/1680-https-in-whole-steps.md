# HTTPS in whole steps

## Problem

A large GET cost the gateway up to three times as much over HTTPS as over HTTP. With all traffic encrypted,
`node-loss-s3.toml` missed a p99 of 40 ms at 8,400 requests per second, where HTTP carried 22,000.

`SocketStream` gave OpenSSL the socket, so each record of 16 KiB was a system call. It was also a turn of the CPU scheduler,
which was charged for up to 256 KiB. The price of a body was thus many times its cost, and its tenant's other steps waited.

## Method

Real processes at size scale 1: nine nodes without a disk model on tmpfs, a gateway of one thread, and curl with eight
connections. The clusters of one comparison stayed up together and took turns. Figures are µs of CPU time per request, with
the kernel's, as medians of 3 to 15 turns. The machine had a load average of 80-145 on 32 cores, and the turns of one build
differ by up to a factor of two. **Compare only within a row, and distrust a difference below 15%.** curl checked status
codes and lengths. `tierq bench` and the client tests check the bytes.

## Roofline

Per byte and TLS end, the bound is one pass of AES-GCM: 0.37 ns with OpenSSL 3.0, and 0.076 ns with VAES
([1681](1681-aes-gcm-with-vaes.md)). That is 40 µs for 512 KiB. HTTPS adds one such pass to a GET, and internal encryption two
more. It also takes `sendfile` from the nodes, which adds two kernel copies.

What remains above that:

- OpenSSL copies a record into its buffer before it encrypts, and its interface makes us copy it out. Receiving is the same.
  With all traffic encrypted, copies in user space had 13% of the gateway's samples in a GET, and the cipher 11%, before the
  third change below. Only kernel TLS or a record layer of our own would avoid them. This kernel offers no TLS.
- A small call has four record operations. They take 2 µs on one connection, and 8-13 µs on 600 connections in turn
  (`real_runtime_benchmark`), so presumably most is cache misses. With 17 calls per request, this is probably the largest
  cost of encryption in the reference mix now.

## Changes

| Change | Request, encryption | Gateway before, after | Nodes before, after | Decision |
|---|---|---|---|---|
| AES-GCM with VAES | GET 512 KiB, all | 1,400; 1,278 | 1,041; 1,015 | Kept |
| | PUT 512 KiB, all | 3,227; 2,798 | 5,292; 4,826 | |
| HTTPS uses `TlsStream`: one send or receive per step of 256 KiB | GET 512 KiB, all | 1,278; 624 | 1,015; 649 | Kept |
| | PUT 512 KiB, all | 2,798; 2,131 | 4,826; 4,029 | |
| Payloads wait by reference, share full records with their frames, and are encrypted into one reused buffer | GET 512 KiB, all | 466; 405 | 387; 319 | Kept; the ranges overlap |
| | PUT 512 KiB, all | 1,497; 1,439 | 2,494; 2,468 | |
| Freed memory stays for a second ([1682](1682-page-faults-and-crc64.md)) | GET 8 MiB, HTTPS | 7,887; 6,087 | | Kept |
| OpenSSL keeps its read buffer between the records of one input | GET 512 KiB, all | 405; 421 | 319; 351 | No |
| A long HTTP chunk is read directly into the stripe (0e58663b) | Chunked PUT 512 KiB, HTTPS | 1,957; 1,878 | | Reverted |
| The session and the expanded key are prefetched (8490be0d) | A small call, 600 connections | 24.6; 25.0, both ends | | Reverted |

The second change does not touch the nodes. They got cheaper, presumably because a faster gateway wakes them for more calls at once.

**Guards.** One turn used to decrypt one record. It could now have decrypted 11,000 records of one byte, so a step stops after
one record per KiB that it was charged for. A connection holds at most one step of records in each direction, and reads none
while its peer takes none. The first is 256 KiB for a stalled download, which the gateway's buffer budget does not count; it was 16 KiB.
An idle HTTPS connection no longer holds OpenSSL's 34 KiB of buffers.

## Result

The gateway's cost, and its ratio to HTTP. The rows before and after are from different runs.

| GET | HTTP | HTTPS | All traffic encrypted |
|---|---|---|---|
| 4 KiB, before | 145 | 214 (1.5) | 242 (1.7) |
| 4 KiB, after | 97 | 131 (1.35) | 152 (1.6) |
| 512 KiB, before | 494 | 1,252 (2.5) | 1,537 (3.1) |
| 512 KiB, after | 387 | 516 (1.33) | 640 (1.65) |
| 8 MiB, before | 11,099 | 24,114 (2.2) | 26,562 (2.4) |
| 8 MiB, after | 4,916 | 6,188 (1.26) | 7,412 (1.51) |

With the nodes' time, internal encryption adds 50% to a GET of 512 KiB over HTTPS, and 32% to a PUT.

The reference mix at 1,200 requests per second, on 18 nodes and two gateways with all traffic encrypted, completed 743 per
second before, with a median stripe read of 5.9 s. After the first three changes it completed all, with a median of 9.9 ms,
at 2,385 µs against 2,123 without encryption. Each is one run, and the machine's load can explain the difference: two later
simultaneous runs with a killed node both fell behind, at 580 per second with encryption and 843 without. `saved` held in both.
Only an idle machine can give a saturation rate.

## Wrong guesses

- **The cipher.** It looked like the bound, but five times its speed saved a GET only 9% while each record had its own turn.
- **Handshakes.** The load generator opened most of its connections during the preload. It opens more only at a new peak of
  requests in flight, so handshakes deepen an overload, but I saw no sign that they start one. The generator is unchanged.
- **Plain bytes.** In the reference mix over HTTP, copies in user space, the CRC and MD5 together have about 9% of the
  gateways' samples, and sends to nodes 27%. Twice the rate over HTTP cannot come from the bytes.
