# Tombstones that an abandoned group keeps (J5)

[2517](2517-four-attempts-that-failed.md) stopped `tombstone_epoch` in the whole cluster. The [check of the proofs](2663-the-check-of-the-proofs.md) proposed that only the abandoned group keeps its tombstones, until the operator releases them.
24dcd1a0 builds that without the command for the release, and is reverted. All results are from the simulator.

## The attempt
The members of an abandoned group purged no tombstone since its loss, while `tombstone_epoch` advanced as usual. `import --latest` then added a lost key at any time, and `KnownIssueAbandonedKey` read its value.

## Why it failed
Not every later deletion is in the key's group. A tenant can delete a bucket whose only objects are lost, and the bucket's tombstone and the record of its deletion are in intact groups, which collect them.
With one of two cells lost, the tenant deleted such buckets and created them again. The import then put five deleted objects into the new buckets: `LateImportTest.RevivesNoObjectOfABucketThatWasDeletedSince`, which stays as a guard.

My first version of that test abandoned every group, and passed.

## What a fix needs
The collection of deleted buckets must stop for all tenants until the release, which is most of the cost that 2517 found. The map needs a field for the hold, because a recovery sets `abandonment_epoch` too, and the status must name it. None of that was built.
