# What the safety fixes cost

**Method.** 28ccf17 (0.5.0) and 350fad4, which has most of the fixes from 500 on, alternately, three times each, on real processes
on an otherwise idle virtual machine with 32 AMD EPYC cores. `node-loss.toml` was cut to 25 s with the kill at 5 s, and runs at size
scale 256. `node-loss-s3.toml` ran unchanged, with real bytes. Both had `--settle-timeout 1s`.

| Scenario | Commit | Stripe-read p99 during repair, ms | Write p99, ms | Repair, GB/s | CPU per request, µs | Gateways' calls per request |
|---|---|---|---|---|---|---|
| `node-loss` | 28ccf17 | 7.2, 7.0, 7.4 | 9.7, 9.1, 10.1 | 10.4, 10.5, 10.2 | 246, 244, 249 | 10.3 |
| | 350fad4 | 7.0, 7.3, 7.4 | 9.3, 9.9, 10.0 | 10.3, 10.2, 10.2 | 251, 251, 253 | 10.5 |
| `node-loss-s3` | 28ccf17 | 44.0, 11.6, 12.6 | 71.5, 21.7, 23.4 | 2.2, 2.7, 2.6 | 1,116; 1,004; 1,019 | 11.2-11.4 |
| | 350fad4 | 10.8, 13.8, 13.1 | 19.4, 24.7, 22.8 | 2.7, 2.6, 2.6 | 1,003; 1,050; 1,044 | 12.6 |

No run broke a promise, and `saved` held in all. Each run of either commit counted 40-43 failed requests.

The median CPU time rose by 2% and 2.5%; the second is within the range of the old runs. The latencies do not differ by more than
the runs of one commit. I had expected the confirmations ([576](576-returned-value-undone-by-salvage.md)) to overload the gateways, which
are over 90% busy here, but they add only 0.2 calls per request, as their notices are batched. The S3 path makes 1.3 more calls, probably
for the bucket's lookup beside a GET ([523](523-object-outlived-its-bucket.md)). No fix was measured by itself, and none at 600 nodes, where a notice carries fewer writes.
