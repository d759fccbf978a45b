# A new manifest is checked every 3 s (J20)

**Found by** the tests of [2506](2506-a-reminder-for-an-unseen-manifest.md). A plain write that replaced a manifest unseen, 20 s after the completion, left its parts on the quota for another 12 s, and at worst for 32 s.

## Cause
The intervals of the completion's checks doubled, although a quota may lag by only 5 s.

## Fix
They now stop growing at 3 s. That costs 23 free lookups for each completion instead of 8, also for tenants without a quota; the effect on throughput was not measured.

`UnseenManifestTest.*` now allows 4 s instead of the write's own delay, and fails without the fix for delays of 20, 40 and 59 s.

The first version kept one queue, and counted a manifest's age by its checks. By reading, a thread then served a third as many completions before a backlog delayed the first checks, whose pending flags turn a 507 into 503.
The later checks now have their own queue, and use the real age, so a backlog only makes them rarer. `CollectionTest.ABacklogOfManifestChecks*` fails with the first version.

## The attempt for a gateway that stops (076db3c7, reverted)
The nodes offer the reminder only after 70 s, so the 507 can then last about 80 s (`KnownIssueUnseenManifest.*`). With a timeout of 5 s that test passes.
But every reminder is then offered, and its taker removes it and keeps the last check only in memory. If the gateways restart before a write of 25 s commits, the parts wait for a sweep (`CollectionTest.PartsStopCountingIfAllGatewaysRestart*`). Each completion would also pay for listings.

| Not built | Why |
|---|---|
| The gateway renews a reminder of 10 s, and a taker continues the checks | Ten more commits for each completion. Late renewals under overload would start further watchers, unless the reminder has the manifest's age. |
| A slow writer that met a fence lists the tenant's reminders | It costs nothing in plain use, but a listing for each such write under overload. |
