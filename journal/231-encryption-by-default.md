# Encryption by default

## Problem
Objects and tenants' keys crossed the network in the clear unless the operator ran a certificate authority
([94](094-tls.md)), and whoever could alter traffic could take over a connection after its handshake ([100](100-handshake.md)).

## Options
| Option | Verdict |
|---|---|
| TLS from the first byte, with the secret as the pre-shared key | One round trip fewer. But a server has several secrets, a listener must guess whether TLS follows, and opting out would need a restart of everything. Not built. |
| AES-GCM on each frame, under a key from the handshake | The least CPU time and memory, but a record protocol of our own. Not built. |
| The existing handshake, then TLS 1.3 under a key derived from it | Chosen. Selection of the secret, rotation and access rights stay one code path, which the simulator runs. |

A connection is encrypted if either end wants it. Both wishes are under the handshake's MACs, so a relay cannot turn it
off, and the setting can change one process at a time. A peer is local if its address is loopback or the socket's own. A
name that is still being resolved counts as remote.

The old layer wrapped a connection, made a record of every frame, and copied it three times. TLS now sits in
`TcpConnection`, where the frames of one pass share a record. `[tls]` uses the same class, and the layer is gone.

A tenant's client keys the handshake with the tenant's key, and so also verifies the gateway, which it never did. Load
generators carry many tenants on one connection. They use the cluster secret, but only where encryption is needed, because
it would exempt them from the limits on tenants' connections.

etcd, S3 and browsers cannot use a pre-shared key. Their plain forms are refused beyond loopback when the file is loaded:
by the time that a request arrives, its token has crossed the network. etcd on the machine's own public address is refused
too, since other machines can reach it.

## Cost
Real sockets on loopback, client and server on one thread, three runs on a machine at load 20-50. CPU time in us:

| `real_runtime_benchmark` | Plain | Encrypted |
|---|---|---|
| One call of 100 bytes, one connection | 14.9-16.2 | 20.5-22.0 |
| The same, 600 connections in turn | 16.9-22.5 | 31.5-34.7 |
| 16 such calls in one pass, 600 connections | 21.7-33.3 | 32.1-43.6 |
| One call of 87,382 bytes, 600 connections | 36-39 | 92-168 |
| A new connection and its first call | 85-88 | 456-490 |
| Heap per connection, both ends, bytes | 2,109 | 30,938 |

End to end, with a gateway in one network namespace and nine nodes in another: real processes and sizes, tmpfs, no disk
model, one boto3 client, three alternating runs at load 60-70. CPU time of gateway and nodes per request in ms, which at
this low rate includes their idle work:

| Request | `"off"` | Default |
|---|---|---|
| GET 4 KiB | 0.52-0.96 | 0.78-1.24 |
| PUT 4 KiB | 2.6-3.5 | 3.3-4.0 |
| GET 512 KiB | 2.3-2.7 | 3.4-3.5 |
| PUT 512 KiB | 6.7-8.0 | 9.4-10.1 |

A capture on the link between them held the object and the tenant's secret key with `"off"`, and neither by default.

So it costs 5-15 us per packet pair, not per call, and 0.6-1.5 ns per byte. That is too much to spend on loopback, where
whoever can capture traffic can usually read the secret as well. OpenSSL copies a record twice on its way in; kernel TLS
would avoid that, and was not tried.

## Wrong guesses
- I expected 0.3 ms per handshake and measured 4.9-7.3 ms. The machine's OpenSSL configuration prefers P-384, for which
  OpenSSL 3.0 has only generic code. With 600 nodes, a restarted gateway would have stalled for longer than the keepalive
  timeout. Naming X25519 in the context gave the 0.47 ms above, and 8 kB less per connection.
- Pings do not wait for the handshake, so a plain reply could reach a client that had already switched to TLS. A slow
  server would never have been reached. It now ignores pings between a challenge that announces TLS and the proof.
- OpenSSL never replaces a key by itself, and a busy connection passes AES-GCM's limit of 2^24.5 records within hours.
  `TlsStream` counts them.
