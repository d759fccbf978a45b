# Throttled requests got errors instead of busy replies

**Reads.** Seed 249 of `qos_campaign` broke `saved`, because a read failed while two nodes were paused.
[767](767-campaign-after-the-release-rules.md) blamed the empty nodes, but the read failed before they joined. Its tenant's limit equals its
reservation, and the finished read waited for quota until its deadline. That was an error even for a request without an effect. A read, head
or listing is now refused as busy. Test: `OverloadScenario.ReadsThatTheLimitDelays*`, whose scenario had over 120 errors.

**Writes.** In `DoubleDipSize/14`, a spare write waited 5 s behind reserved work and repair, and failed. A write of one stripe whose shards
time out in this way is now busy, as such a read already was. The rule also asked for congestion at the instant of the timeout, which missed
10 of 27 writes; any time since the release now counts. Test: `OverloadScenario.ShedWritesAre*`.

I first took these for releases too close to the deadline. Requiring two or three times as much time left hardly changed the errors.

**S3.** It answered such a write with a 503 that was not `SlowDown`. `TenantStore::write_content` took a request for charged once it was
admitted, and so turned every busy status of a stripe into an error. A single stripe is charged only with its commit, so its status now
passes unless the request has paid for something else, such as the source of a copy. Tests: `OverloadScenario.AShedS3Write*` and
`ObjectTest.AnswersSlowDownForAShedWrite*`.

Still open: a write fails if it has applied and the limit leaves no room for its reply. A busy reply would promise that it had no effect.
Test: `KnownIssueScenario.AWriteThatTheLimit*`.
