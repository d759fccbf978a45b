# 861. Review of three changes of tests

These changes had been judged only by their authors, or, for the last, granted with a reservation in entry 490.

| Change | Verdict | Reason |
|---|---|---|
| 4218b42, the checkers' exemptions | Kept | All its changes but one are stricter. That one takes a tenant out of `weight` if it is at its limit in a window that overlaps the period. The limit is defined on windows, so it can bind in that overlap, and the promise covers only tenants below it. `docs/promises.md` lists it as slack. |
| b456b49, TCP keepalive in the independent check | Kept | It changes no bound or excuse. Workers learn sooner that a host has restarted, so the load only rises. |
| A gateway's simulated cost per frame, from 750 to 250 ns | The old case is restored as an expected failure | The new split between frames and calls is an estimate. In entry 440 a real gateway kept 86% of its goodput at 2.9 times the offered load and the model 92%, so the model is optimistic about refusals. |

With the old costs the gateway keeps 82% at four times the load. `KnownIssueCpuShortage.FourTimesTheLoadKeepsGoodputIfFramesAreExpensive` asserts
85%, and fails outright below 79%.
