# Unconfirmed writes on returning nodes (L1)

**Found by** the reading behind [1815](1815-the-cases-of-an-unnoticed-rollback.md). [2054](2054-returning-nodes-erased-last-copies.md) left unconfirmed PUTs and conditional deletes open. All figures are from the simulator.

## The problem
Seven holders of an acknowledged write are rolled back, and the other two members have its record without the confirmation. An interrupted write leaves the same record, so they erased it.

## Fixed: a former member that returns within `write_timeout`
The two runs need not be told apart where committing is right in both. An unanswered write may apply until it expires, if no later write of its key exists. The only harm would be an object without its shards.
So the handover now restores the shards first, as a writer does before its commit, and keeps the record while it cannot. A conditional delete needs no shards, and its proposal was decided before any member stored it.

A conditional PUT is left out, because it may be a manifest whose parts an abort has collected. So is an object of several stripes, whose other stripes the handover does not check.

**Cost.** After a restart of seven members, an unanswered PUT can appear when a replaced node returns, up to `write_timeout` later. A record without shards is looked up at each sweep until then.
`spec/handover.pml` still models only confirmed records. Seeds 1-100 of `--part volumes` and of `--part interruptions` pass, but I did not check that any of them reaches the new rule.

**Tests.** `FormerHolderTest.HandsOverAnUnconfirmedPutWithItsCopy` and `.HandsOverAnUnconfirmedConditionalDelete` fail without the fix. `.HandsOverNoUnconfirmedPutWithoutACopy` and `.AnUnconfirmedPutUndoesNoLaterConditionalWrite` guard its limits.

## Failed: an expired write (ec7b9c1c)
The attempt kept an outdated small record if seven members had restarted since its epoch. `KnownIssueErasedRecord` then read the new value, and 100 seeds of `--part interruptions` passed.

I expected it to fail at once, with an interrupted PUT whose shards were collected. It did not, because shards stay until all nine members agree, and an absent holder prevents that.
The counterexample takes one more step. The two holders drop the record, its shards are collected, and they are rolled back to it before a restart of the cluster.
Two rollbacks are within the fault model, and the attempt replaced a readable object by one that gets 503: `UnnoticedRollbackTest.AnInterruptedPutOnTwoSnapshotsReplacesNoObject`.

A sound version would collect such shards only after `tombstone_epoch`, and keep the record only until then. One absent node would then stop that collection in the whole cluster.
It would also help only a member that keeps its slot for an hour, because `tombstone_epoch` advances once the member is replaced. It was not built.
