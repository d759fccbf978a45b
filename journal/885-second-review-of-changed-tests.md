# A second review of the changed tests

An independent reader judged every line that had been removed from the tests, models, checkers, scenarios and promises between 28ccf17 and 48a71ab.
Of 47 changes, 25 were as strict or stricter, 16 followed a documented change of behaviour, and 6 were looser. No promise or checker was among those.

| Looser test | What it missed | Now |
|---|---|---|
| `QuorumTest.*CatchesUpBeforeItVotes` | The partitions ended for 2 s, so the readers could learn of the delete without the restarted node. | They stay. |
| `FailoverTest.*BoundedLog` | A leak of checksum keys | At most one for each other key |
| `RepairTest.StatusCounts*` | A repair of 6 to 9 s | At most 6.5 s, as the reader advised; [663](663-a-test-asserted-the-time-of-a-repair.md) says why 6 s was wrong. |
