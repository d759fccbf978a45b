# An abandonment left stripes without a head (operator-10)

**Found by** the independent check of the operator's tools. After `group abandon`, the tenant deleted every key. The health stayed `critical`, with 18.6 MB in no object.

## Cause
Only a new anchor or a replaced head creates the check of a segment. A lost head is never replaced, so nothing collected its tail stripes, and those with too few shards kept their groups incomplete.
If the anchors are lost too, a stripe does not even name its head: its key has only the checksum of that key.

## Options
| Option | Verdict |
|---|---|
| Collect directly after the abandonment | A later import would restore heads without their stripes. |
| Collect each stripe without a head once the import period has ended | A stripe without an anchor, or that of a part whose head is lost, may belong to a live object, which an import can complete at any time. |
| Ask all nodes for a head with the stripe's version | A scan of all records for each stripe |
| **Collect once no object is incomplete** | No live object then lacks a head of a part or an anchor, so every such stripe is garbage. The health is `critical` until then anyway. |

An import can add an incomplete object after the first audit. So only an audit that began after the import period counts. Each auditor asks the others for their results, and waits at the first group that is not complete.

The collector had a fault of the same kind. A check that was still open at an abandonment took the lost head for an expired write, and erased stripes that an import needed. It now waits for the import period too,
and for as long as the key has an earlier record.

## Cost
After an abandonment, each group is scanned twice more. There is one lookup for each anchor whose head was in an abandoned group, and at least one for each other stripe whose segment reaches into such a group.
A waiting auditor sends one call every 2 s. None of this was measured at size, and the rules have no model in `spec/`.

## What remains
The stripes of a lost version stay until its key is written or deleted, if the key returned to an earlier record. One incomplete object delays the collection for all tenants.

## Tests
`OrphanedStripeTest.*` and `test_the_health_recovers_*`. `.HealthRecovers*` and the latter were expected failures.

## Undone
The independent check of the fixes showed that this collection loses data, so all of it but the collector's wait is reverted, and operator-10 is open again.
If a key has returned to an earlier version, no audit counts it as incomplete, yet a late import still restores the later head. The guard for that case needs an anchor that names the object.
Stripes whose anchors were lost, and parts whose heads were lost, had none, and were erased. After the import, 4 and 5 of 12 such objects were unreadable for good, and 6 of 8 multipart objects; without the change, none of 30.
A health that stays `critical` is the smaller harm. A fix must first end the import of overwrites as well. The collector's wait erases nothing, and has no test of its own.
