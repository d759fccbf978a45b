# The escrow counted replaced parts

Case fixload-3 (outage), new with entry 2075. The independent check of the fixes under load found it on real processes.

**How it showed.** Tenants at 20% of their quota had overwritten a multipart object 40 times. After one of two cells failed, 4 of 24 got 503 for every write.

**Cause.** A replaced part counts in its own group, and its collection entry subtracts it in another. With the entry frozen, the part counted against the share. The model had no negative bytes.

| Option | Result |
|---|---|
| Subtract a negative frozen sum from the counted bytes | The other side of a partition spends the same bytes, and the tenant passes its quota (`SPEND_OWN_NEGATIVE`). |
| The other side also adds its negative sum back, from a gateway's memory | Not built. A gateway that starts during the partition does not know the sum. |
| The same, from the ledger | Chosen. |

**Fix.** `UsageLedger::negative_counts` keeps the counted groups' lowest negative sum, as far as frozen bytes offset it. A tenant whose total is below the share is no longer refused.
Above that, replaced parts can still bring a 503 earlier, if the frozen groups' other bytes outweigh their entries.

**Tests.** `spec/quota_escrow.pml` with `GARBAGE`, `EscrowGarbageTest.*`, and `UsageLedgerTest.KeepsANegativeCount...`. The case fails before the fix, and holds after it.

**Cost.** One added field of the ledger, which is set only beside frozen groups, and once the upgrade is finalized. A side with a negative sum can no longer write that much beyond its share.
