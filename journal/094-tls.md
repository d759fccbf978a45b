# TLS as a layer over frames

## Problem
Admin and internal connections needed TLS, and the plain path, whose CPU time bounds the tail latency, could not pay
for it.

## Options
| Option | Verdict |
|---|---|
| `SSL_read` and `SSL_write` inside `TcpConnection` | Standard TLS on the wire and fewer copies, but a branch and two more wait states in the hottest class. Not built. |
| TLS with the cluster secret as a pre-shared key | No certificates to manage, but tenants' native clients have no such key. Not built. |
| A `Connection` that wraps another, with memory BIOs | Chosen. The plain path tests one pointer per connection, and nothing per frame. |

One transport frame carries the records of one frame, so the layer needs no reassembly. The trap is that TLS then does not
protect the boundaries: a relay could cut a frame after its first record, and deliver the rest as a frame that begins
with a tenant's bytes. The plaintext therefore starts with its own length, and a test makes that cut.

## Cost
The table is in docs/operators/security.md. TLS adds about 1.1 ms of CPU time to a 512 KiB GET, which doubles it, and 2.1 ms to a
PUT. The runs at 4 KiB are noisy: the three pairs gave +82%, +36% and +10% for a GET. The layer was not profiled. It
copies each frame more often than it must: into the plaintext, and through a BIO in each direction.

## Why it is off by default
A deployment needs certificates from its operator. A local cluster has one, but would lose half of its large reads per
second (2,186-2,574 against 1,136-1,369). What remains without it: a client sends its secret to whoever listens on the
address, so another user of the machine who takes the port of a stopped process gets it. Two cheaper cures fail on paper.
A challenge and response, or a handshake followed by plain frames, can be relayed to a live process unless it is also
bound to the address. A hash of the secret and the address can be replayed when that process returns.
