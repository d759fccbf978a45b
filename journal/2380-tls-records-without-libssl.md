# TLS records without libssl

## Problem
With 96 nodes, 6 gateways and all traffic encrypted, libssl had 7.5% of a gateway's samples, libcrypto 4.2%, the cipher 3.0%, and the allocator, which
serves OpenSSL's record buffers too, 5.4%. The profile of 600 nodes on separate machines looked the same. A record of 150 bytes needs 60 ns of arithmetic.
The rest is cache misses: OpenSSL walks a session of 15 kB, a BIO, a cipher context and a provider, allocates a buffer of 16 KiB, and copies twice.

## Options
| Option | Verdict |
|---|---|
| Keep OpenSSL's buffers, or prefetch its session | Both were tried, and gained nothing ([1680](1680-https-in-whole-steps.md)). |
| Kernel TLS | Not measured. It needs a kernel module, which the test machines lacked ([1681](1681-aes-gcm-with-vaes.md)). |
| A cheaper protocol of our own between tierq's processes | It would need a negotiation, and do nothing for HTTPS. Not built. |
| **OpenSSL's handshake, and then records framed here** | Chosen. The bytes on the wire stay the same, so there is nothing to upgrade. |

Entries [231](231-encryption-by-default.md) and 1681 rejected this, because we would own part of a security protocol. That price is real. It is bounded to what
kernel TLS owns, plus alerts and KeyUpdate: about 300 lines, with no arithmetic and no negotiation. They replace the cipher provider of 1681, which was as long.
OpenSSL still verifies certificates, agrees on the secrets and derives the keys. TLS 1.2, ChaCha20 and FIPS mode stay with it entirely.

## Design
- The traffic secrets come from OpenSSL's key log callback. A server's session tickets already use its secret, so the records under each secret are counted.
- The handshake runs in `SSL_do_handshake` without read-ahead, so OpenSSL never holds a later record. Its session is then freed.
- A record is decrypted from the receive buffer into the caller's, and encrypted in place in the output. Only a record that is split over two reads, or that
  does not fit the caller's buffer, is copied.
- The cipher library now also serves CPUs with AVX2 alone, because the gain no longer depends on wide registers. The tests pass on that path under Valgrind, which hides AVX-512.

## Gain
Real sockets, both ends on one thread, two alternating runs of `real_runtime_benchmark`, in µs:

| | Before | After |
|---|---|---|
| A call of 100 bytes, one connection | 19.1, 20.0 | 16.2, 15.5 |
| The same, 600 connections in turn | 33.5, 34.2 | 25.6, 25.1 |
| A call of 87,382 bytes, 600 connections | 80, 83 | 60, 53 |
| A new connection and its first call | 627, 525 | **744, 642** |
| Heap per connection, both ends, bytes | 32,322 | 8,464 |

A new connection is dearer: it derives its keys a second time, and frees the session at once.

Real processes, by the method of [2384](2384-what-a-call-costs.md), in µs per request of its sparse load:

| | Before | After |
|---|---|---|
| Gateways | 646, 682, 618 | 579, 519, 506 |
| Nodes | 1,350, 1,471, 1,489 | 1,199, 1,210, 1,237 |

What HTTPS still adds to a GET of 512 KiB is 63 µs of AES-256, which curl prefers, and 30 µs for the copy into the output. The kernel's copy gets 24 µs cheaper.

## Tests
`OpenSslPeerTest` runs both suites and both roles against OpenSSL, with input and reads split at random, padding, a negotiated fragment length, key updates
and half-closed sessions. It fails if OpenSSL's session outlives the handshake. `TlsRecordLayerTest` sends each kind of invalid record under the right key, and expects its alert.
`AesGcmTest` replaces `GcmProviderTest` with the same comparisons. Two of the old tests, for a missing tag and a repeated IV, have no counterpart in the
new interface; `TlsRecordLayerTest.NeverRepeatsACiphertext` covers the nonces.

The AWS CLI, boto3, rclone, s3cmd, curl and Java ran over HTTPS, and `openssl s_client` also with a resumed session. A new node served encrypted calls in a cluster of the
previous build. [2470](2470-aes-gcm-message-without-a-tag.md) has its review and its fuzz target.
