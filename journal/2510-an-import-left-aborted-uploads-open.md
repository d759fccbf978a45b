# An import left aborted uploads open (J13)

**Found by** the survey of known bugs. After a rollback and an import, an upload whose abort had been acknowledged was open again, and its parts counted.

## Cause
The import skipped every tombstone of an upload. The collector relies on no manifest of a closed upload applying later, and a rolled-back key can hold a completion.

## Fix
It repeats an abort if the cluster's key has no content, and so no completion. The usual rules keep any later write of the key, also a concurrent one. The handover of a returning node uses the same rule.
The tombstone of a completion is still skipped, because its manifest may be on a volume that is imported later.

An upload of over four hours has its age as content, and stays open until it is aborted again or expires. Telling that from a completion would need its shards. For buckets, see [2517](2517-four-attempts-that-failed.md).

**Test.** `ImportOrderTest.RepeatsOnlyTheAbort*` fails without the fix. It replaces the upload's half of an expected failure, whose tombstone was no abort's.
