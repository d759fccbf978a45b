# An independent check of changed tests

| Change | Verdict | Evidence |
|---|---|---|
| `LargeValuesTest.AnEvictedValueIsReadFromTheDevice` repeats its eviction | Weaker in form: one eviction of 1,000 must work, where each had to. It still finds the bug that it is for, and the earlier test was wrong. | Without the eviction, and with 200 attempts, it failed in 8 of 8 runs. With it, 9 of 120 reads needed a second attempt, and none a third. |
| The seeds of `QueueBound.HoldsWhileEveryDiskRebuildsShards` | As strict | It runs the three seeds and the scenario of the expected failure that it replaces. The checker reports a broken bound without a pause too, as `saturation-during-repair` shows. |
| `list.txt` since 0.7.0, at aeda5561 | Weaker | Two entries are new, nine accept a worse margin, three a better one, and one is gone. |
| Three tests of quotas ([2700](2700-three-sides-divide-the-remainder.md)), only read | As strict about the count, and weaker about availability | They compare the ledger's bytes exactly, but require a 503 where a write had to succeed. That is the fix's stated cost. |
| `NewerBackupTest` declares its volumes current ([2721](2721-a-recovery-without-a-later-backup.md)), only read | As strict about what a backup shows | Its assertions are unchanged, but no longer run with the default of `recover`. |

## Are the worse margins a regression?
One seed's margin moves with any change of the messages. So three of the scenarios ran with the simulator seeds 1-6, on both programs:

| Scenario and promise | 0.7.0: mean, and range | 0.8.0 |
|---|---|---|
| `write-only-loss.toml`, `weight` | -1.50, -2.05 to -1.17 | -1.53, -1.99 to -1.14 |
| `stress` 18, `weight` | -6.0, -10.1 to -4.0 | -6.4, -10.4 to -3.2 |
| `stress` 12, `reservation` | -0.59, -0.73 to -0.40 | -0.46, -0.67 to -0.30 |
| `stress` 12, `degraded` | -0.61, -0.87 to -0.40 | -0.71, -1.00 to -0.47 |

The first three are within their spread. **The last has a regression:** in two of the six runs the status flaps, and names `busiest_disks`, which [2507](2507-the-state-was-ok-beside-slowed-disks.md) added.
It is now a known issue with a test. The two new entries and the other five worse margins were not compared.

The row about a wrong lack of network named an entry of `list.txt` that no longer exists. The bug remains in one of the seeds 1-25 of `remote-site.toml`, and has a test of its own now.
