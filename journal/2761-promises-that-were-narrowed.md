# The promises and checks that 0.7.0 had narrowed

Between 0.6.0 and 0.7.0, these statements and checks became weaker, mostly after a failing run. For each, the table says whether the code now keeps the earlier one.
*Open* means that it does not, and that the [known issues](../docs/known-issues.md) have a row with the named test. All runs were in the simulator.

| The earlier statement or check | Result | Evidence |
|---|---|---|
| No warning that earlier rules and ACLs return | Kept after an abandonment, and after a recovery that knows of the restore. Otherwise open. | `KnownIssueRestoredBucket` |
| No further anonymous response begins | Open | `KnownIssueAnonymousResponse`, new |
| No promise depends on the clocks | Kept for one gateway's clock. Open for an error that many nodes share. | `KnownIssueCommonClockError` |
| No assumption about copies of five members, or boot ids | Open | `KnownIssueCopiedMembers`, new |
| A power loss gives 503, without a further 6.5 s | Open | `KnownIssueReboot` |
| Three rolled-back disks lose only unreported writes | Wrong without evidence, by the [proof](../docs/developers/failures.md#a-rollback-without-evidence). Open with evidence. | `KnownIssueRollbackEvidence`, `KnownIssueErasedRecord` |
| No protocol can avoid those stale reads | Wrong. It excused more than the proof does, so today's wording promises more. | The same |
| A restore needs no stop of the gateways | Open | `KnownIssueReplayedWrite` |
| A copy's volume is refused once every group has served | Open | `KnownIssueCopiedVolume`, new |
| Reads go on after the loss of a zone | Open for a key whose write was interrupted | `KnownIssueZone.AKeyIsReadable*` |
| A quota is exceeded only after isolated groups stop | Kept, and the fault model says so, for two sides and for three | [2075](2075-quotas-in-escrow.md), [2700](2700-three-sides-divide-the-remainder.md) |
| An admitted request gets `SlowDown` only behind reserved work | Wrong as a promise. Behind its tenant's backlog such a request used to get an error, so the added case is a fix. | [1825](1825-errors-with-one-node-down.md) |
| A throttled write's error does not break `saved` | Open. Seed 100994 now holds, but the errors remain. | `KnownIssueScenario.AWriteThatTheLimit*` |
| On devices, 6% short and a capacity 26% too low | Figures of a known issue, and no promise. Not measured again. | `test_reservations_hold_on_devices_*` |
| A weight of 2 is within 10% without CPU time | **Restored.** It is within 7.1% in seeds 1-24. A weight of 4 is up to 12.3% off, and stays open. | `KnownIssueCpuShortage.Weights*` |
| Clients see nothing when all controllers fail | Open with three members down | `KnownIssueQuorum.SixMembers*`, new |
| A PUT has the date of its commit | Open, in that a sync between buckets can keep a stale copy | `KnownIssueObjectDate` |
| The capacity is within 3% | Kept on modeled disks, the only kind that 0.6.0 had. Devices reach neither 3% nor always their 10%, which is open. | `test_reservations_hold_on_devices_*` |
| `healthy` beside unreadable shards is a known issue | Restored as one | `KnownIssueUnreadDamage` |
| `answered`: lack of CPU time is no excuse | Restored as a promise ([2662](2662-pages-that-contradicted-each-other.md)). Open in a large flood. | `KnownIssueOverloadScenario.EveryRequest*` |
| The capacity is compared once it is steady, and `reservation` excuses a key with too few live nodes | The checker of 0.6.0 already used 10 s and three disks, so no check changed. A read with three disks down could be owed, which is open. | `KnownIssueZone.AKeyIsReadable*` |
| The checkers' tolerances for traffic classes | New with the classes, so nothing was narrowed. They are no part of the promise. | |
| The margins in `list.txt` | Open. Most are worse than in 0.7.0. | [2762](2762-a-check-of-three-changed-tests.md) |
| `volumes` excuses no stale read | Wrong, by the same proof. Without the excuse, 23 of seeds 1-200 fail. | |
| `volumes` avoids no loss | Open. Without the longer `out_timeout`, seed 1145 is the only one of 1-2400 that loses a write, as before. | `KnownIssueAbandonedKey` |
| `zones` waives no write | Restored earlier in this release. Seeds 1-100 pass. | [2594](2594-writes-waited-for-a-joining-members-copy.md) |
| `forks` allows no added key on a foreign volume | Wrong. A start replays the volume's own logs into its index, which changes no data. | [1640](1640-shard-log.md) |
| `--devices` gives a sync time to every scenario | Wrong for this checker, which does not know the capacity that the syncs take. So reservations above 60% beside slow syncs are unchecked. | [1631](1631-cost-model.md) |
| Two tests read from five members without controllers | Wrong, since such a read can be stale. The refusal is listed as open. | `KnownIssueQuorum.SixMembers*`, new |
