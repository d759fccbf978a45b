# A conditional write did not learn its outcome

**Found by** the fault campaign on fresh seeds: `fault_campaign --part availability --first-seed 310024`.

**Symptom.** A conditional write failed as unavailable after 0.58 s, within the faults under which every request must succeed. The error
said that the key changed again before the write learned its outcome. I first suspected the change of the merges in 1040, but the trace is identical without it.

**Cause.** Two writers created a key that had never existed. The loser's proposal was overwritten, a plain write overtook both, and two conditional writes
followed. The history did not name the loser, and that proved a conflict only if it had a base below the loser's position. The absent key does not count as one,
because it may have been deleted and collected long after. So the loser of a creation could not learn its outcome, even without a fault.

**Fix.** A history that is not truncated is complete unless its tombstone was erased. That needs a `tombstone_epoch` above the write's epoch, in a map that every member has.
So the writer answers with a conflict if a map that is as new as the members' has none. With an older map it tries again. No format changes.

**Tests.** `ConditionalWriteTest.EveryCreationLearnsItsOutcome*`: 282 of its 900 creations had no outcome without the fix. `spec/conditional_write.pml` now erases the proposal too,
and finds a conflict for a visible write if the epoch is not checked. Its first two counterexamples were the model's own: a ballot without an epoch, and a second creation after a deletion.

**Open.** The history has 32 proposals, and a writer that falls further behind still gets 503: `KnownIssueConditionalWrite`. Any bounded history has that limit.
