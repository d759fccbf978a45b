# Parts counted again while they were erased

Case s3-5, found by the independent check of S3 clients, and J20, from [1551](1551-collection-entries.md) and [1820](1820-dirty-flags.md).

## How it showed
A tenant that stored nothing, with a quota of two parts, got 507 for most PUTs during the erasure of eight aborted uploads. There was no fault. If the gateway stopped there, the part counted for another 45 s.

## Cause
A part's size is in the part's group, and its subtraction in the entry's. The erasure removed the subtraction first, and the ledger sampled the state in between. With eight erasures, nearly every sample had some parts.

## Options
No write changes two groups at once, so some sample is wrong in any order ([1713](1713-counting-the-manifest.md)). Only the last option was built.

| Option | Judgment |
|---|---|
| Delete first | The count is then too low for as long as erasures run, by up to 5 GiB for each. |
| A credit in the part's tombstone | It moves the same gap to the purge of the tombstones. |
| 503 beside an erasure's flag | An empty tenant still could not write. |
| **Mark the wrong samples, and make sure that right ones occur** | |

## Fix
A batch of 16 keys leaves the entry under a stalled flag, in the entry's group. A ledger with that flag is an upper bound. Below the quota it decides anyway. Otherwise the gateway gives the answer of the last ledger that did decide, for up to 4 s.
Every erasure pauses while it sees such a ledger, so the next one has no flag. All gateways read the same ledger, so that needs no message. Tenants below their quota never pause.

The flag must not wait for admission, or a tenant with a low limit would never show a sample without one. So the batch is paid first, by one lookup per key, and its deletes are free.

If the gateway stops, the flag turns the answer into 503, and is offered after 5 s. The successor counts again, within 15 s. Pending flags are now offered after 5 s too, instead of 60 s, and cause a 503 once they have lasted 4 s.

## What failed
| Attempt | Result | Change |
|---|---|---|
| Pending flags keep their 60 s, and cause 503 | 14 of 16 seeds of `--part parts` failed: a full tenant got 503 long after a restart. A late offer also started the erasure's delay again. | They are offered after 5 s, and the successor counts once more after a minute. A first step leaves an equal entry alone. |
| An offered step is never repeated | The steps for an upload's entry and for its flag conflict, and the next offer comes 30 s later. | A conflict is repeated. |

## Tests
`QuotaEvaluatorTest.*`, `DirtyFlagTest.PartsCountAgainOnlyBesideAStalledFlagAndNeverTooLittle`, `DirtyFlagTest.AnErasureWaitsForACertainLedgerButNotForever`,
`CollectionCrashTest.NoPartIsSubtractedTwiceWheneverItsCollectorStops`, `spec/dirty_flag.pml`, and `fault_campaign --part quota-races`.

## The campaign
`--part quota-races` has no fault, and requires 200 half a part below the quota and 507 at it. On 0.7.0, 28 of seeds 1-30 fail. These are their wrong 507s, by workload:

| Concurrent attempts | Replaced parts | Races with completions | Beside erasures | After many deletes |
|---|---|---|---|---|
| 16 | 11 | 7 | 5 | 3 |

With the fixes of entries 2070 to 2075, seeds 1000-1509 and 5000-5499 pass. So do seeds 2000-2499 of the parts `quotas`, `parts` and `garbage`.

## Cost
- An erasure makes one more lookup per key, but three commits per 16 keys instead of one conditional write per part. Its price is the same.
- The erasures of a tenant at its quota run about a third of the time, by calculation. Its answers then lag by up to 4 s instead of 2 s.
- A full tenant that deletes or completes multipart uploads without a gap, for over 4 s, gets 503 instead of 507. The ledger counts flags, and cannot tell new ones from a backlog.
