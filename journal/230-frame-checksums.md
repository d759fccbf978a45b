# A checksum on every frame

## Problem
One bit flipped between a gateway and a node was stored as good data. TCP's checksum has 16 bits, is not computed on
loopback, and ends at every proxy. Shards got an end-to-end checksum, but a flipped bit in a record, a map delta or a
tenant's limit is as bad.

## Options
| Option | Verdict |
|---|---|
| Rely on TLS | It does not run on loopback, or after an opt-out. |
| A CRC in `TcpConnection` | The simulator would need its own, and could not test the real one. Not built. |
| A CRC-32C at the end of each frame, in `net/rpc` | Chosen: one implementation for both runtimes. |

A frame that fails closes its connection, as its length may be wrong too. Calls then fail as unavailable, which every
caller already retries. A length that grew makes the receiver wait for bytes, until the client's unanswered pings end the
connection.

A message that declares `kHasDataChecksum` keeps its payload out of the CRC, so a shard is not read twice. The trailer
names the skipped range and is itself covered, so a receiver checks a frame before it decodes any of it. That costs 12
bytes per frame instead of 4. A payload under 32 KiB is copied into the frame and stays covered, which saves a code path.

The CRC also runs under TLS, where it is redundant on the wire. Its cost was not measured by itself.

## Evidence
`FrameTest` flips a bit in every byte of a frame. `RpcTest.NoRequestOrReplyWithAFlippedBitIsAccepted` corrupts 5% of the
simulator's frames, and `TlsTest.FlippedBitEndsAPlainOrEncryptedConnection` does it in a relay between real sockets.
