# A repair among 600 nodes overloads the machine

**Found by** the measurement of what the fixes cost, 28ccf17 against 7868831, three runs each.

**Symptom.** In `node-loss-600.toml` the p99 before the fault is unchanged, at 0.5 s. During the repair it is 4-5 s instead of 0.8 s,
20-25 requests fail instead of 0-1, and a third of the tenants are short. The nodes take 24% more CPU time, the gateways none, and
there are 40 more packets per request, although the gateways make only one more call.

**Cause.** After any change of a node, every node merges every group ([545](545-members-that-missed-a-commit.md)), at a fixed 2 ms per group.
A loss is two changes, down and out. With 1,200 groups per node, that is 4,000 `CompareRecords` per second from each node, and the merges
were the one kind of background work that ignored `CpuPressure`.

**How it was found.** A temporary build counted frames by type and second. 150 nodes on 8 cores have the same CPU time per node, and showed
it in a minute: 100,000-140,000 `CompareRecords` per second beside 26,000 lookups, against at most 3,200 in 0.5.0.

**Wrong guesses.** I suspected a feedback loop of late confirmations ([576](576-returned-value-undone-by-salvage.md)); the lookups had not
risen. A run of 400 nodes on shared cores never started its load, and the simulator was too slow at 600.

| 150 nodes on 8 cores, real processes | Failed requests | Stripe-read p99 in repair, s | Tenants short |
|---|---|---|---|
| 0.5.0 | 68 | 1.36 | 1 |
| Before | 629 | 11.6 | 190 |
| A pause per merge under pressure | 69, 69 | 1.62, 1.31 | 8, 2 |
| And smaller batches under pressure | 69, 69 | 1.32, 1.33 | 5, 5 |
| And batches that grow from 1 | 69, 69 | 1.20, 1.27 | 2, 3 |

None of those three stayed. Batches that always grow from 1 changed the timing of every simulated run, and two listed margins of the scheduling campaign got
worse. With smaller batches, repair took 23-31% of the disks on four seeds of `RepairFallsToItsFloorWhileTheNodesLackCpuTime`, which allows 25%.
I then tried nine other pauses. Each failed that test, the new one or the one of goodput after a pause, and one of them was committed for a while.
A run without any merges had 21-25%, which pointed to the bursts: a batch makes the gateways shrink the tenants' windows, and repair takes that time.

**Fix.** Under pressure the sweeper merges one group at a time, with the pause of other background work, and its batches grow again by one. Repair then takes
19-21% on those seeds. Without pressure nothing changes. [1846](1846-figures-of-earlier-versions.md#600-nodes) has the runs at 600 nodes:
79-197 tenants are short instead of 861-1,203, and the p99 is 1.7-2.0 s. That is still worse than 0.5.0. The remaining violations are in the windows around the loss.

**Cost.** A node without spare CPU time takes up to 200 ms per group, or 4 minutes, before the status can be `healthy` again. With an earlier variant
and other programs on the node's cores, the independent check of this fix measured 20-99 s instead of 4-6 s.

**What went wrong.** [690](690-cost-of-the-safety-fixes.md) measured only 18 nodes, and said so.

**Test.** `CpuShortage.MergesAfterTheLossOfANodeLeaveTheCpuTimeToAReservation`. Without the fix, its scenario leaves gold 13% short.
