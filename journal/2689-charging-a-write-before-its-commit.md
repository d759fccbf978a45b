# Charging a write's limit before its commit broke reservations

**Known** since [966](966-throttled-requests-got-errors.md): a write that has applied gets an error if its tenant's limit leaves no room for the reply. A busy reply would promise that it had no effect.

**Attempt.** Commit aca7ba79 waited for the limit before the commit, when the write can still be refused, and held the charge until the reply. The next commit reverts it.

**Measured** in the simulator, with modeled disks: `overload/limited-read.toml` with writes only, seeds 1-8, about 1,600 attempts each. Its tenants' limits equal their reservations, with a burst of 100 ms.

| | Charge at the reply | Charge before the commit |
|---|---|---|
| Errors | 33-52 | 0-7 |
| Seeds that break `reservation` | 0 | 5, by up to 0.4% |

With ten tenants, limits 10% above the reservations and the default burst, neither version had an error or broke either promise in three seeds.

**Why it failed.** I did not trace it. A held charge counts in every window while the commit runs, which probably costs a tenant without slack some requests. The remaining errors are not traced either.

**Decision.** The change trades one promise for another, so the issue stays open, with `KnownIssueScenario.AWriteThatTheLimit*`. A next attempt could charge early only in the last part of a write's timeout.
