# A shed write failed with an error while it restored a shard

**Found by** `DoubleDipSize/14`, which broke `saved` after unrelated changes had shifted its random draws. Two writes of a saturating tenant lost a
node just before their commit. The I/O that restores their shards waited behind reserved work until the deadline.

**Cause.** [966](966-throttled-requests-got-errors.md) made a shed write busy only while it stores its shards. The restoration before the commit has had no effect either.

**Fix.** It fails as busy under the same conditions. I first suspected a read that waited for the dead node, because the write had taken
9.75 s. The trace showed that one restoration had begun 8 ms before the deadline.

**Test.** `OverloadScenario.ShedWritesAreRefusedAsBusy*` now allows no such error, and fails on two of its three seeds without the fix. The first case
had shifted again by then, and passed without it too.
