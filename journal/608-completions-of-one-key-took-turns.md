# Concurrent completions of one key got 503

**Found by** the independent check of the S3 fixes, on real processes.

**How it showed.** Of 200 completions of one key, 61 got 503. With retries they took 50 s, and some that had timed out ended with
`NoSuchUpload`.

**Cause.** [As conditional writes](515-completion-applied-late-or-twice.md), one of them won each round.

**Fix.** A completion without a precondition succeeds as the earlier write if another such completion has replaced the key
meanwhile. The object's metadata says that it had none: a conditional write must directly follow its base. The 200 took 1.9 s.

The check suggested accepting any winner. But the winner on the request's own base can be the proposal of a gateway that had died
before, which would then undo an acknowledged upload. So the winner needs a later base, which costs one more round.

**Cost.** One more stored field, which a gateway of 0.5.0 sends as a header.

**Still open.** If a gateway dies between a completion's two writes and the key is replaced before the retry, the retry gets
`NoSuchUpload`. The key does not show whether the manifest came between, and applying it twice would undo the later write.
`KnownIssueCompletionRetry` shows it.

**Tests.** `CompletionTest.ConcurrentUploadsOfOneKeyDoNotTakeTurns`, which failed without the fix.
`FollowsConcurrentCompletionsThatHavePreconditions` and `PendingProposalTest.ACompletionFollowsThatOfADeadGateway` guard the two conditions.
