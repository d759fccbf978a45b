# Open bugs under overload

These now have expected-failure tests. **I tried no fix for them.**

| Bug | What its test shows |
|---|---|
| The status on a saturated CPU | At twice the peak load it flaps, or is `degraded` while gold is served. The simulator has no shared cores. |
| The scrub goes on while it is named as shed | It slows to a fifth. Nodes do not learn the status. |
| Gold's p99 after a gateway's pause | About 3 s, against a bound of 23 ms. Without the pause it is 8 ms. |
| One large PUT on a busy CPU | 2.5 s against a bound of 0.54 s, which it keeps alone. The test has no sockets, so the cause of entry 799 may be another. |
| Listings of 1,000 keys | A page takes longer than the 250 ms that the concurrency assumes. An independent check of the clients found a ceiling of 90 pages/s on real processes, probably from the estimate of 10 us per key; the simulator does not show that. |

`CpuShortage.WeightsDivideTheNodesTimeByPrice` is marginal. Its ratio should be 4 within 0.4, and was 3.5 to 3.8 over six seeds, so a change of
any random draw can fail it. I guessed that `CpuScheduler::is_backlogged` lets the heavy tenant's queue run empty. Admitting requests while a
queue had under half of its share left the ratio at 3.5 to 3.9, and cost the light tenant 30% of its goodput. I did not keep that.
