# Review of the tests that changed since 0.3.0

Every test whose limits, timing, workload, seed or expectation changed from 4521adb to e0aec89 was read by someone who had not changed it.

## Strictness restored

| Test | Lost | Now |
|---|---|---|
| `share/reservation_test.cpp` | All 16 cases went with the token pools. Their successors use a model without the RPC layer, so no test aimed a fault at the failover. | 15 are back, and those with two lost members run for both the voters and the sequencers. Their lower bounds and limits passed unchanged. The 16th read the old shares. |
| Its bounds on a reservation that is granted twice | They need congested disks, since an idle cluster now admits everything. | `sequencer_fault_test.cpp`, with the old bound of 108% for dropped updates. |
| `AdmissionQueueTest` | Deleted with its class. | The order of refusal and the removal of a tenant are tested on the new admission. |
| `TlsTest.RefusesAFrameThatWasCutAfterItsFirstRecord` | Deleted with the old TLS layer. | Back, on the stream. |
| `ObjectTest.AnswersSlowDownBeforeReadingTheBody` | Now injects a full queue, so nothing tested a refusal by admission itself. | A second test does. |
| `UsageTableTest` | Expiry moved from 5 s to 6 s, where the code needs 5 s and one tick. | Both sides of 5 s. |
| `Workload.ColdDataFillsEachNodeWithFewRealBytes` | Said nothing of a sample's size. | Asserts it. `sim_run_test.cpp` checks the projection. |
| The fault campaign's second `recover` | Passed `allow_missing_nodes` if any node was crashed, even if a live one had not answered. | Only if every missing node is crashed. |

The restored bound found a fault. With two of 12 nodes paused for 500 ms every 1.2 s, reserved tenants of negligible weight get
109% of their reservations; kills and lost feedback stay within 108%. With weights of 1 and 16, the same pauses break `weight`: 14%
too much spare service, and it holds without them (simulator, size scale 4,096, one seed, at 9d47c1b). The cause was not traced.

## As strict as before, or stricter

| Test | Why |
|---|---|
| `BucketRaceTest` | Drops the outcome in which both requests fail, and also checks the object. |
| `PartCollectionTest` | No longer sends a request to trigger the sweep. |
| `ExpiresAbandonedUploads` | Counts the part's new pointer. The end state is the same. |
| Unknown message types | They now fail one call instead of the connection, by design (entry 233), and a test says so. |
| `KeepsEveryEarlierHolderOfASlot` | The old expectation called a holder complete that lacks writes. |
| `DrainsAndRemovesANode` | The constant 80 became a count that the test makes from the map. |
| `CollectsEverythingThroughCrashesOfLeadersAndNodes` | Polls faster, and asserts that deletion has begun and not ended at each crash. |
| `SoldOut` | Four contiguous seeds, each judged alone, replace three pooled and two picked ones. |
| The independent check | Its allowance of four stripes is gone, and a backlog is owed in full. It excuses the unknown outcome of a conditional put only if a plain write overlapped it. |

## The list of expected failures

It is an exact match in both directions, so it hides nothing, but a listed case is no longer asserted to hold, by any margin. It
took in cases that 0.3.0's tests asserted under the old checkers: `weight` in `DoubleDip` on 40 nodes, `overload` in `PauseStorm`,
and `degraded` and the proportion in `Brownout`. Each line in it is a broken promise, not a passing test.

## Not restored

`UndecodableRecordFailsItsDisk…` now needs an audit or a write to find the record, because a restart no longer scans the records. The
product finds such damage later than before; the end state that the test requires is the same.

The old model's ten cases (`ClusterModel`) and the disk's order by tier tested the deleted design. Scenario tests cover weights,
brownouts, slow disks and lending. No test now runs a gateway that ignores its limit against the disks, end to end.
