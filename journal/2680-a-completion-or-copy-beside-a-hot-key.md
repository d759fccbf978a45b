# A completion or a copy onto itself starved beside other writers

**Found by** the independent check of 0.6.0's clients, and left open in [1443](1443-a-completion-loses-to-repeated-deletes.md).

**Symptom.** A CompleteMultipartUpload without a precondition got 503 after 13-20 s while another client kept deleting its key. So did a copy onto itself beside four plain writers.

**Cause.** Both commit by a conditional write of several rounds, and gave up after 64 conflicts. A plain write replaces everything that such a request would store, so the request
can count as applied directly before it. The completion used that only for a key that exists, and the copy not at all.

**Fix for the completion.** A tombstone whose plain base started after the first attempt supersedes it too. Entry 1443 had two objections:

- A missing key stays a valid base for other attempts. So the rule applies only after the request has removed the completion from the upload's key, when no attempt can apply. The close is conditional on that version.
- A tombstone leaves the bucket empty. So the request checks the bucket after it has read the tombstone. A later bucket of that name has aborted the upload, so the close would fail.

`spec/completion.pml` now lets a missing key supersede. It does not model the bucket.

**Fix for the copy.** It succeeds once it has seen two further plain writes, by the rule of a change of tags, which is now `OverwriteDetector`. Its response has the ETag and checksum of the
version that its previous attempt read. I first meant to compare versions, as the completion does, but on a hot key most attempts fail before they have a version.

**Cost.** One lookup for each attempt of a completion that finds its key missing after a conflict. A completion that counts as overwritten gets `NoSuchUpload` if it is repeated, as it did beside PUTs.

**Open.** A conditional write or a change of tags depends on the object that it found, so neither request can precede it. They would need a priority among the proposers of one key, which was not built.
A copy that asks for another checksum algorithm does not know its result without the content, and does not use the rule.

**Tests.** `HotKeyTest.ACompletionSucceedsBesideDeletes` and `ACopyOntoItselfSucceedsBesidePlainWrites` got `ServiceUnavailable` without the fix. The suite's other tests guard the cases that must not count.
`KnownIssueS3Api.ACompletionSucceedsBesideConditionalWritesOfItsKey` shows what is open.
