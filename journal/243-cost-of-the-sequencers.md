# What the sequencers cost

Messages are reports and quota claims, counted by `share_benchmark` in the simulator.

| Nodes, gateways, tenants | Requests/s | Messages per request | Requests that waited |
|---|---|---|---|
| 18, 4, 300 | 60,000 | 0.019 | None |
| 600, 128, 3,000 | 200,000 | 3.0 | 19%, p99 1.9 ms |
| 600, 128, 3,000 | 2,000,000 | 1.4 in the first second, then 0.37 (the run did not reach its steady phase) | 19%, then 3% with a p99 of 0.6 ms |

The aim of no round trip without congestion holds for the small cluster and **not for the large one**. There a gateway
sees a tenant about once in two seconds at 200,000 requests/s, which is the likely cause; it is not confirmed.

`qos_sequencer_benchmark` runs one of the nine sequencers of the largest cluster, on a real CPU but without the network or
the codec: 0.10 cores uncongested and about 0.2 congested. It runs on its node's logic thread.

`node-loss.toml` in the simulator: the p99 of a stripe read is 2.7 ms before the loss and 3.8 ms during repair, which
restores 1,455 MB/s (about 10.2 GB/s at the disks). The token pools had 3.7 ms at 9.9 GB/s.

`huvela-saturated.toml` has not been run to its end: the simulator was stopped after about nine minutes, at over 14 GB.
