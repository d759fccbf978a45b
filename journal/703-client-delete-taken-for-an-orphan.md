# A client's delete was taken for that of an orphan

**Found by** the independent check of the second S3 fixes; [613](613-applied-completion-gets-503.md) has the symptom and the cause.

**Fix.** The check reads the tombstone. An orphan's is a conditional write on a plain write that started before the one that is being
checked, and a client's is plain. A completion now checks before it closes its upload, and starts again if an orphan has replaced it.

**Test.** `DelayedCompletionTest.SucceedsInARecreatedBucket*`, which failed without the fix.
