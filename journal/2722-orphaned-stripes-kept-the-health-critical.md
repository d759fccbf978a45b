# Orphaned stripes kept the health critical (operator-10)

**Found by** the independent check of the operator's tools. After `group abandon`, the tenant deleted every key, and the health stayed `critical`. The first fix erased those stripes, lost data, and was undone ([2442](2442-an-abandonment-left-stripes-without-a-head.md)).

## Cause
A tail stripe or a part can keep its record on a survivor, with too few shards, while its object's record is lost. Its members counted it as a lost object, and no tenant could delete it.

## Options
| Option | Verdict |
|---|---|
| Erase it once no abandoned group has a record from before the abandonment | Safe, because an import could then replace nothing. But one surviving small object would block it for good. |
| Erase it unless its key's checksum matches an earlier record | A part does not name its manifest once its own head is lost. |
| Erase only the unreadable ones | Their last shards may be those that an import of a few volumes lacks. |
| **Erase nothing, and stop counting the unreadable ones** | The wrong answer was the health, which needs no erasure. |

The first fix had to prove that no object needs a stripe. This one does not: if an object exists and has lost an anchor or a part's head, the audit reports it, and the health stays `critical` for that reason.

## Fix
When repair finds a stripe unreadable, it follows the anchor, the head and the manifest. If the stripe is from before an abandonment and that chain breaks, the member stops counting it, and keeps its key in the dirty-key queue.

An import can mend the chain. So its end makes the members count those stripes again, or they would never rebuild the shards that no imported volume has. It also repeats the audits, which did not see an imported object without its stripes until the next scrub.
A member that misses that message notices at its first sweep after 10 minutes, or at its next start. An auditor that misses it waits for the scrub, as before.

My first version hid those keys in the function that also answers lookups, so members reported shards that they lacked. A completion could then have accepted a lost part, and a migration source have erased one of the last shards.
I found that by reading, and `.NoMemberReports*` fails with it.

## Cost
Each member keeps the keys of its orphaned stripes in memory, and makes up to 66 lookups for each, every 10 minutes at most. After a restart, the status counts them as missing until they are examined again.
Every import into a cluster that has had an abandonment starts an audit, during which the health is `warning`. None of this was measured at size, and `spec/health.pml` does not model it.

## What remains
The stripes keep their space (`KnownIssueOrphanedStripes.*`).

## Tests
`OrphanedStripeTest.HealthRecovers*` and `test_the_health_recovers_*`, on real processes, were expected failures. `.AnImportRestores*` and `.TheStatusCounts*` fail if the end of an import is ignored. Two more guard the objects that must count.
