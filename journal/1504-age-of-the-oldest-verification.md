# The status shows how long a shard may have gone unread

**The problem.** The status was `healthy` beside damaged shards that nothing had read. No design can know of such damage: until a read, the processes have exactly the state of a run without it.
What can be known is how long it could have gone unnoticed, and 0.6.0 did not bound that. It began a pass `scrub_interval` after the *end* of the last one, and said nothing if the scrub was shed for weeks.

**The change.** Each node reports the time since the *start* of its last complete pass. The status shows the largest, and warns beyond the interval. A pass now begins early enough to end in time, by twice
the last one's duration, between a tenth and a half of the interval.

| Other option | Why not |
|---|---|
| A time per shard | A write for every read of the scrub |
| Keep the schedule, and only warn | Every pass would be a warning. |
| Always begin at half of the interval | Twice the scrub I/O |

**What failed.** The first version allowed the first pass a tenth of the interval, having no duration for it. Three of the test's nodes then warned without a fault. It now gets half.

**Cost.** At least 11% more scrub I/O, and twice as much where a pass takes a quarter of the interval. A node that was down for longer than the interval warns until its next pass ends.

**Test.** `BackgroundTest.StatusWarnsOnlyWhile*` replaces `KnownIssueStatus.CountsDamagedShardsThatNothingHasRead`, which asked for the impossible.
