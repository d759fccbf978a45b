# Restarted nodes forget a raised limit

Left open by [entry 961](961-raised-and-lowered-limits.md), without a test. **It is still open, and I tried no fix.**

`RaiseTracker` keeps a raise only in memory. If the members of a quota group restart within 10 s of it, a gateway that starts then applies
the new limit to the whole window. The tenant passes the bound of a window that contains the raise, but not that of the new limit. A fix
would store the raises beside the claims. Test: `KnownIssueQuotaClient.ARaiseAppliesOnly*`.

## Other open cases

- Seed 397 of `qos_campaign` broke `saved` in [entry 967](967-open-bugs-of-the-release-rules.md). It now keeps every promise that it
  exercises. I did not trace why, so its cause may remain, and no test shows it.
- `PauseStorm.TierqKeeps*` once gave 89.6% against 90%, and depends on its random draws. I did not trace it.
