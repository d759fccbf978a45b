# The check of the proofs

Entries 2500 to 2519 close some losses and wrong answers with an argument that no fix exists, or with an attempt that was reverted. An independent check read them, and ran nothing.
Its verdicts outrank the table of entry 2519. The fixes that it proposes are untested.

| Entry | Verdict | What is left to try |
|---|---|---|
| 2500, J12 | Holds for a copy in another cluster | A server-side copy could be listed with the later of its source's date and one second after its predecessor's. That changes a documented date. |
| 2501, L3 | Holds only if every clock is wrong since its boot | A running process sees a backward jump against its monotonic clock. With two wrong racks, a late expiry is safe. |
| 2505, three-sided quotas | Rejected | 503 is safe on every side. 4ed4dda0 worked, and cost only availability, so it should return. |
| 2512, L1 | Holds for objects of several stripes | Expired records and manifests must not be committed, but they could be kept for an import. |
| 2517, J15 | Accepted for the defaults | |
| 2517, J5 | In part | Tombstones that a group keeps until the operator releases them |
| 2517, J13 | No proof | A write in CreateBucket |
| 2517, J7 | Rejected | The fix worked, and was reverted for speed and a reservation that was 0.8% short. A counter is untried. |
| 2518, J11 and J19 | Accepted | |
| 2518, J1 | Accepted without a recovery | `recover` without a later backup could suspend rules and public ACLs. |
| 2518, J6 | Only for an idle original | |
| 2518, J14 | Only if the whole data path runs 0.6.0 | |
| 2518, J10 | Rejected below seven members | A controller could confirm those reads. |

Neither fixed, attempted nor proved: L1 for manifests, four cases of L2, J6 without an epoch, J14 in mixed clusters, the rest of J17 and J18, the last 80 s of J20, and the revoked key of entry 2574.
