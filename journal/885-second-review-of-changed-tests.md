# A second review of the changed tests

An independent reader judged every line that had been removed from the tests, models, checkers, scenarios and promises between 28ccf17 and 48a71ab.
Of 47 changes, 25 were as strict or stricter, 16 followed a documented change of behaviour, and 6 were looser. No promise or checker was among those.

| Looser test | What it missed | Now |
|---|---|---|
| `QuorumTest.*CatchesUpBeforeItVotes` | The partitions ended for 2 s, so the readers could learn of the delete without the restarted node. | They stay. |
| `FailoverTest.*BoundedLog` | A leak of checksum keys | At most one for each other key |
| `RepairTest.StatusCounts*` | A repair of 6 to 9 s | At most 6.5 s, as the reader advised; [663](663-a-test-asserted-the-time-of-a-repair.md) says why 6 s was wrong. |
| The quota's test without a leader | A quota that is set just before the outage | That case has its own test. |
| The tests of a completion's marker | The removal of its minimum lifetime | Tested |
| `spec/completion.pml` | A reader beside two completions and an abort | Unchanged: its two largest configurations have no reader. |

Another reader judged the later changes, up to eaddc5a. It accepted the corrected limit checker, and found three looser ones. The first two are **still open**, and [1100](1100-regressions-passed-as-expected-failures.md) restores the third:

- The expected `weight` margin of `DoubleDipSize/14` went from -0.743 to -1.967 with 787f904.
- Seed 16 of `qos_campaign` had passed, and is now listed with 14.2% for repair. Neither change is traced.
- The successors of `KnownIssueLimit.AGatewayWithout*` lack its seeds 2 and 3, and its check that the old limit holds after the wait of 2 s.
