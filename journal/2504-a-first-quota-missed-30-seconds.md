# A first quota missed 30 s of writes (L6)

**Found by** the independent review of 0.7.0, and left open in [2075](2075-quotas-in-escrow.md). Without quotas, the ledger was measured every 30 s. A quota that was then set during an outage lacked that much of the unavailable groups' bytes, and the promise allows 5 s.

## Options
2075 argued that only a refusal of all writes would help. That holds for the gateway, but the ledger can be younger.

| Option | Verdict |
|---|---|
| Measure every second | An idle cluster would pay for it too. |
| Every 3 s while bytes change (876e4743) | If the keeper's own groups take no writes, another node takes over, which could take 6 s. |
| **Every 2 s while bytes change** | A node shortens its own timers while it has changes that no ledger has counted. No message is new. |

## Cost
A cluster that takes writes and has no quota now does half of the ledger's work instead of a thirtieth. By the calculation of 2075, that is 10 MB/s at the keeper of 80,000 groups. It was not measured.

**Test.** `TwoCellQuotaTest.CountsACellThatPassedItsShare*` was an expected failure.
