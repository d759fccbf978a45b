# A completion loses to repeated deletes of its key

**Found by** the independent check of 0.6.0's clients, on real processes.

**Symptom.** While one client keeps deleting or conditionally writing a key, a completion without a precondition gets 503 after 13-20 s. So
does a copy onto itself beside four plain writers. Beside plain PUTs, 97 of 97 completions succeeded.

**Cause.** Both commit by a conditional write of several rounds, and give up after 64 conflicts. A completion counts as the earlier of the
two if a later plain PUT came first, but `UploadCloser::is_superseded_by` accepts no tombstone.

**Open.** These options were judged on paper, and none was built:

| Option | Why it was not taken |
|---|---|
| A later plain tombstone supersedes the completion | That path does not check the bucket again. A tombstone leaves the bucket empty, so the completion and a DeleteBucket could both succeed. A missing key also stays a valid base for other attempts. It needs those checks, and `spec/completion.pml` first. |
| A conditional write supersedes it | That write's condition held on the earlier object, so the completion cannot precede it. |
| The manifest is a plain write | A late commit could undo later writes, or apply twice. |
| More attempts | The request only fails later. |

**Test.** `KnownIssueS3Api.ACompletionSucceedsBesideDeletesOfItsKey` is expected to fail. It also checks that a repetition succeeds.
