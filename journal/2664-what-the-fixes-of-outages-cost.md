# What the fixes of outages and scheduling cost

The entries from 2500 on add a stored key to each commit, more frequent usage ledgers and new fields in the sequencers' reports. None of them was timed by itself.
So the main job ran before (d8f497d1) and after them (c150fca7), alternately, on real processes with modeled disks and 32 quiet cores.

| Scenario | Version | CPU per request, µs | Repair, GB/s |
|---|---|---|---|
| `node-loss.toml` | Before | 257, 248, 263 | 10.5, 10.6, 10.3 |
| | After | 269, 261, 271 | 10.2, 10.5, 10.2 |
| `node-loss-s3.toml` | Before | 1,176; 1,063; 1,076 | 2.51, 2.57, 2.57 |
| | After | 1,088; 1,079; 1,096 | 2.57, 2.53, 2.57 |

All twelve runs kept every promise. The native protocol took 3-5% more CPU time in each pair, which is not traced to one change. A wrong filter dropped the latencies from the output, so these runs say nothing about the p99.
