# Pages that contradicted each other

The review that listed the promises of 0.7.0 found 16 pairs of statements that disagreed. Where the stronger one is false, that is a bug, and the promise stays.
Each pair was checked by reading the pages and the code, and none by a new run.

| Pair | Decision |
|---|---|
| X1, X2: `answered`, `reservation` and `isolation` against the known limits of overload | The promises stay, and the overload page now calls those limits known issues. `answered` regains "Lack of CPU time is no excuse", which a rewrite had dropped. |
| X3: repair's start and its ninth shard | The promise stays. Both exceptions are known issues with tests. |
| X4: prices | The promise is about reads, writes and pages, of which an S3 operation consists, and now says so. An overtaken PUT and ListParts were listed as known issues. |
| X5: rebalancing beside shed tiers | The promise stays, with `KnownIssueScenario.RebalancingStops*`. |
| X6: waits after restarts beyond the excused 2 s | The promise stays, with `KnownIssueReboot.*` and `KnownIssueLimit.*`. |
| X7: a raised limit | No contradiction. The bound of a window is the sum of the limits over its time, so a raise has its full effect after one window. The promise now says that. |
| X8: a class's limit | It was a bug, and is fixed (entry 2653). |
| X9: reads after three snapshots | The restore procedure now names the older value too. |
| X10: writes after a zone's loss | They resume after about 6 s, and both pages say so. |
| X11: quotas in an outage | Fixed by the escrow, apart from the listed triggers. The changelog of 0.7.0 stays as it was released. |
| X12: a slow disk's slots | The fault model was outdated. |
| X13: 5.5 s or 6.5 s | 5.5 s from the registration, and about 6.5 s from the start. Each page names its origin. |
| X14: when `SlowDown` comes | The guide now has all three times. |
| X15: a key that is bound to a bucket | By `authorizer.cpp`, it sets CORS rules, lifecycle rules and tags, but not the ACL. |
| X16: the abort after 7 days | That is the earliest time. |
