# A review of the changes for 0.3.0

The changes since 0.2.0 (8329613) were read by a model that wrote none of them. The data path was read in full. Scheduling
policy was read for crashes and bad input only, and not all of it.

## Faults
| Fault | Action |
|---|---|
| The retry of [152](152-late-holders.md) counted shard indices, not nodes. A restoration that failed could give a substitute a second shard of a stripe, and the retry then committed with eight shards on seven nodes. | One shard counts per node. `UploadDoesNotRelyOnTwoShardsOfOneSubstitute` fails without that. |
| The changelog lacked the breaking changes of `tierq::qos`. | Listed |
| After a wipe, one scan steps over all dead keys, with a get for each ([151](151-scan-errors.md)). | Left: only an injected fault wipes a disk. |

The first reproduction had one stripe, and passed: a failed restoration adds no location to the record, so the second shard is
found only if another stripe has put that index on the substitute. Another wrong guess was that restoring stripes out of order lets the
sweeper erase a source early. A member checks all stripes before it reports a shard as present.

## Checks
| Check | Result |
|---|---|
| Real processes, 12 nodes: 0.2.0 stores 104 objects of 0 B to 5 MB, a deleted key, an open multipart upload and a tenant with a limit. The new program starts on those directories. | All bytes, ETags, the listing and the policy match. The upload completes, and 1,600 of 1,600 groups are complete. |
| The generic, AVX2 and AVX-512 forms of MD5 against OpenSSL, 10,547 random inputs each | Equal |
| `SpareCoordinator` with 20,000 arbitrary reports, under UBSan | No fault |
| Simulator: `fault_campaign`, 60 seeds each from 170000 and 171000 | All pass |
| Under ASan and UBSan: the upgrade, and 22 s of saturating load on 12 nodes with paused gateways, paused nodes and a kill, on real processes and in the simulator | No report, and no broken promise |

## Changes to existing tests
`src/check`, the load generator, the baselines and `scenarios/` are unchanged.

| Change | Verdict |
|---|---|
| Independent check: `reservation` covers tenants with a limit, and pooled connections stay open | Stricter. It still excuses more than the promise in the 3 s after a gateway's loss ([153](153-review-of-the-independent-check.md)). |
| Independent check: `upload_etags`, and optional bursts of uploads | Stricter. The default workload is the same. |
| Sold-out's latency test | Refactored, with the same bound |
| Three tests that are new since 0.2.0 and were then edited | The send pacer's delay is still exact. The closed window got an initial size, and the repair pacer a first sample. Both keep their assertions. |
| Sold-out requires `weight`, and double-dip on 14 nodes `reservation` | Stricter, with the same workloads and seeds |
| `qos_campaign` | Seeds and a mode are added. The old seeds draw the same scenarios. |
| `OrdersRequestsWithoutFeedbackByTheirTenantsEarlierFeedback` | A light tenant without feedback now precedes a reserved request, by design. The order is still exact, over four requests instead of three. |
| `qos_model` has a coordinator | It follows the product, and loses reports at the feedback's rate. Limits are unchanged. |
| `service_ledger_test`, `erasure_code_test`, and the fixtures of `placement_test` and `admission_queue_test` | New interfaces, same assertions |
| `ReplacementAgreesWithTheLibrary` | As strict. It no longer compares the two addresses, but `__real_` links only if the symbol is wrapped. |
| `ScanReportsADamagedFirstBlockOfALaterTable`, `ExtendsASliceOnlyIfNoTenantIoIsAnnounced`, the monitoring tests | More cases, none removed |
| The demo's capped tenant | Another workload: large reads at twice the limit for 10 s with retries, instead of writes at three times the limit throughout. By calculation its retries keep it at the limit for 20 s, but the demo no longer has a tenant whose writes are refused. Its write latencies do not compare with those of 0.2.0. |
| `benchmarks/` | New modes. The old ones measure the same. |
