# A returning node erased records that an import would have added (L1)

**Found by** the [check of the proofs](2663-the-check-of-the-proofs.md): [2512](2512-unconfirmed-conditional-puts.md) shows that some records must not be committed, but not that they must be erased. All results are from the simulator.

## Fixed: new keys and tail stripes
`import --latest` adds an unconfirmed record of any kind if the group lacks its key and the write has not expired. The handover erased such a manifest, the head of a large object, and any such record after a recovery or five joins.

The same mistake hit every tail stripe, because none has a confirmation. A former member handed over an object's confirmed head, and erased the last records of its other stripes with their shards.

Both are now kept, with their shards and the existing line in the log, for as long as the import would add them.

**Cost.** After seven members have restarted or joined, a former member looks up each of its tail stripes since `tombstone_epoch` once. That was not measured, and `spec/handover.pml` still models only confirmed records.
Seeds 1-40 of the parts `volumes`, `interruptions` and `garbage` pass.

**Tests.** `FormerHolderTest.KeepsTheUnconfirmedManifest*` and `.KeepsTheTailStripes*` fail without the fix.

## Failed: expired records and overwrites (d0b9cc2a)
Keeping these is of use only if the import applies them. The attempt kept each small one, and let `--latest` commit it if the volume has a copy. Its test then read an acknowledged overwrite after `write_timeout`.

But `AbandonedKeyTest.IsNotReplacedByAnInterruptedWriteThatIsImportedFirst` failed: an expired write that was never acknowledged appeared, and kept out the acknowledged value of the next volume.
To limit the attempt to overwrites would pass that test, and was not run. An interrupted PUT leaves the same volume as the attempt's own test, so an import for any other reason would replace a value that has been served for weeks.

## What remains
Those records, a tail stripe from before `tombstone_epoch`, and the expired record of a member that has kept its slot (`KnownIssueErasedRecord.*`).
