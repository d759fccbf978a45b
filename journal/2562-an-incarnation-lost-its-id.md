# An incarnation lost its id after 256 terms (operations-12)

**Found by** the independent check of the operator's tools. A cluster that 0.6.0 had recovered refused its own backup and its own old volume as foreign, 256 leaders later.

## Cause
The old format has no field for the id, so it was derived from the lineage's first term, but only while the list was too short to have been trimmed.

## Fix
The controllers copy the derived id into the new field `Lineage::retained_incarnation_id` with the first epoch that has format 4, and the feeds pass it on. 0.7.0 skips the field.

Setting `incarnation_id` itself was rejected. Connections name that id, and a gateway takes its change for a recovery, so a change in a running cluster would refuse connections and drop the writes that gateways keep for a replay.

Such a recovery did not record what it replaced, so its cluster accepts a backup of any incarnation. That leniency still ends with the first term: afterwards only the retained id and the original one pass.

A cluster that has already had 256 terms keeps the id that it reverted to.

## Tests
`EarlierRecoveryTest.TheIncarnationOutlastsTheRetainedTerms`, and `test_a_recovered_cluster_accepts_its_backup_after_256_terms`.
