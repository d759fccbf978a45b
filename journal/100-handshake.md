# A handshake that sends no secret

## Problem
Without TLS, the first frame held the cluster secret or the admin token ([94](094-tls.md)). A command connects to all
controllers at once, so one stopped controller was enough: any local user could listen on its port and read the token.

## Options
None of the rejected ones was built.

| Option | Result |
|---|---|
| Require TLS | It costs a 512 KiB GET twice the CPU, and every deployment a certificate authority. |
| The server proves first, with one MAC per secret | One round trip, but whoever can connect gets MACs for offline guessing. |
| The client proves first, then the server | Two round trips before the first request. |
| A MAC in the hello selects the secret; the server proves, then the client | Chosen. One round trip, because the requests follow the client's proof at once. The selection also serves rotation and the fast failure of a wrong token. |
| Also a MAC on every frame | It hashes every byte, for less than TLS gives. |

## A wrong guess
The first design covered both nonces, the role and the expected server name. That stops replay and reflection, but not
forwarding. Controllers have no name, so the listener on a stopped controller's port could pass the three frames to a
running one. Frames are not authenticated, so it would then own an admin connection, which is as good as the token.

The server's proof therefore covers where the server is, and the client compares that with where it connected:

| Binding | Fails with |
|---|---|
| The advertised address, as text | `localhost` for `127.0.0.1`, a second interface, and gateways, which advertise nothing |
| `getsockname` against `getpeername` | NAT |
| Either of the two (chosen) | A tunnel or proxy that is not the advertised address, which cannot be told from the attack |

With TLS the certificate already identifies the server, so the comparison is skipped.

## Details
- A failed handshake fails its calls as unavailable, and only the search for a controller reads the reason. Otherwise an
  unproven server could choose an error that callers do not retry.
- Pings do not wait for the handshake. If a partition dropped the hello or the challenge, the ping or its reply arrives in
  the wrong state and ends the connection, so no frame needs a retransmission timer.
- An established connection tests one more null pointer per frame at each end. That was not measured.

## Effect on simulations
The extra round trip and the nonces change every run of a seed. Two tests of `tests/scale` had passed by their seed. In the
simulator, with the handshake switched off and on:

| Test | Off | On |
|---|---|---|
| Unpaced lockstep repair, p99 ratio, seeds 1-5; the bound is over 10 | 10.2, 8.7, 7.8, 9.7, 8.2 | 8.9, 8.6, 8.5, 9.6, 6.8 |
| Pause storm, runs of 8 seeds in which `greedy-0` misses its reservation | 2 | 2, the test's own seed among them |

The pause storm has [its fix](066-burst-after-a-pause.md). The lockstep test now has 1 GB per node instead of 600 MB, for both policies.
No other small form of the first held its bound on all seeds: with a scatter width of 40 and 60 to 180 nodes the ratio was
8.5-13.3, and with runs of up to 43 s 7.8-11.1.

## What remains
The listener gets the hello's MAC, and can test guesses of a weak secret. Whoever can alter traffic can take over a
connection after its handshake. A tenant's native client does not verify the gateway, so a listener on a stopped gateway's
port gets its requests and can forward its proof to another gateway. TLS closes all three.
