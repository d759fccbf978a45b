# Revoked configurations returned after an abandonment (J1)

**Found by** the review of 0.7.0's expiry and public reads (1831), which only added a warning to the manual.

## Cause
An abandoned group serves what its survivors have, which for one object is the accepted loss. But a bucket's lifecycle rules and ACL are keys too, and their effect reaches intact groups:
a deleted rule deletes their objects within minutes, and a revoked ACL makes them public at once.

## Options
| Option | Verdict |
|---|---|
| Store each configuration in several groups | Every anonymous request would need several lookups, and the stored configurations a migration. A loss of that size also tends to hit several groups. |
| Erase the configurations at the abandonment | The tenant could not see what its rules were, and an import of an older volume would bring them back. |
| Disable what predates the abandonment (chosen) | The map stores the epoch for each group. It is part of the group epoch, so no gateway reads from that group without knowing it. |

Lifecycle rules are then reported as `Disabled`, so that a tenant can enable them again, and so that a tool which compares them with its own copy sees a difference. The bucket is private, and has no CORS rules. Tags have no effect, and stay.

The epoch to compare is that of the record's base, not of its version. Passes store their cursors by conditional writes, and one that was in progress could otherwise have renewed the rules.

## What remains
After a restore of the whole cluster from snapshots, the configurations of that time are in effect, like all its other keys. If etcd is restored too, every process has exactly the state that it would have after a power loss at the time of
the snapshots. After a power loss the configurations must stay in effect, so no rule can disable them in one case and not in the other. Only a step by the operator could, and there is none yet.
The independent check agreed for an exact restore, but showed that a recovery with a newer backup has evidence that it could use. So this part of J1 is open, not impossible.

## Cost
A configuration that was current stops too, until the tenant stores it again, even after an import. The epoch is set only in a finalized cluster.

## Tests
`AbandonedBucketTest.*` and `LifecycleTest.RulesFromBeforeTheAbandonmentOfTheirGroupDeleteNothing`.
