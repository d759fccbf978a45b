# Finalizing an upgrade

## Problem
Three wrong answers of 0.6.0, and two other known issues, needed a running gateway of 0.5.0. Nothing refused one, and nothing said
when the last old process was gone, so new mechanisms had to use encodings that old readers tolerate.

## Design
0.7.0 runs only beside 0.6.0. `tierq upgrade finalize` raises the map's format version, and new formats wait for that.

| Question | Options | Choice |
|---|---|---|
| Telling 0.7.0 from earlier releases | A new protocol version needs a full stop. A field in the heartbeat misses gateways. | A release number in both frames of the handshake. No MAC covers it, because 0.6.0 could not verify that MAC. |
| Telling 0.6.0 from 0.5.0 | Their handshakes are identical. | Their requests differ: 0.6.0 appended fields to the heartbeat, the polls, the lookup and the commit. Controllers and nodes refuse a request that ends before those. That costs up to two more decodings, only for requests of earlier releases. |
| Knowing which processes run | Gateways are stateless, and no list of them exists. A stored list would keep dead ones. | The leader remembers the senders of periodic requests for 4 s, and a new leader waits that long. |
| A paused or partitioned 0.6.0 process, which that list misses | | The list only protects availability. With the finalized map, servers refuse 0.6.0's requests, also on open connections, and clients refuse its servers. Its controllers cannot decode the log. |
| A lost etcd in an unfinalized cluster | The new, empty state is finalized, like that of any new cluster. | A map without groups refuses nobody and marks no store. |

## Results (real processes, modeled disks, a busy machine)
`previous_release_test.py` has 11 nodes, 3 controllers, 2 gateways and a tenant with a quota. It rolls forward, back and forward,
rotates the secrets, finalizes, and restores a backup of 0.6.0. In two runs, clients without retries made 5,593 and 4,723 checked
overwrites with no error, in 96 and 147 s.

My first version upgraded the gateways first, and failed at once: a new gateway needs new nodes to check a quota, and
answered 503. The manual has always put gateways last, and the test now does.

A real gateway of 0.5.0 took a PUT in a cluster of 0.6.0. After the upgrade of the controller and the nodes, it answered 503 to a PUT and a HEAD.

## What remains
- A controller of 0.5.0 talks only to etcd before it leads, so nothing refuses it before the finalization.
- A gateway or a following controller of 0.6.0 sends no address, so the status names only its host.
- My first test of the new leader's wait passed without that wait, because the old gateway found the leader before the command did.
