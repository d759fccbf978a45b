# An import put a deleted bucket's objects into its public successor (tools-4)

**Found by** the independent check of the operator's tools. After an abandonment, a tenant deleted a private bucket that looked empty, and created a public one with its name. `import --latest` then published the lost objects. 0.7.0 does not.

## Cause
[2050](2050-recreating-a-lost-bucket-deleted-its-objects.md) stopped taking any object from before an abandonment for an orphan, because a surviving tombstone may be old. But a tombstone from after the abandonment is proof again.

## Fix
In an abandoned group, a new bucket stores the epoch of the tombstone that it replaces. Keeping the deletion's `d` key instead would name only the last bucket. Only a finalized cluster abandons groups, so 0.7.0 never sees the field.

The imported objects are deleted as orphans, as they are if the name stays unused.

**Test.** `RecreatedBucketTest.AnImportedObjectOfABucket*` fails without the fix.
