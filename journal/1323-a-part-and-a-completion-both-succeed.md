# A part and a completion that names its predecessor both succeed

**Open.** [1200](1200-part-accepted-after-its-upload.md) recorded it as a limit.

**Found by** reading the code, and repeated on real processes.

**Symptom.** An UploadPart replaces part 1 with other content, while a completion names the earlier ETag of part 1. Both get 200, and the
object has the earlier content. With the completion started 0 to 10 ms after the part, that happened in 208 of 300 races; the other 92
completions got `InvalidPart`.

**Why it is a wrong answer.** If the part comes first, the completion must get `InvalidPart`; otherwise the part must get `NoSuchUpload`.
The object always has exactly the content that its completion names. A 200 is right for a part with the same content, such as a retry,
and for one whose number the completion omits: either can count as coming first.

**Cause.** The completion lists the parts and then writes the upload's key. The part commits in between or later, and finds the upload
still open.

**Why it is open.** No fix was built. These were considered:

- The part fails if the upload's key has a completion. That misses a part between the listing and that write, and the completion can
  still fail and leave the upload open.
- The completion also lists again after that write, and the part waits for its result. Every request that takes over a completion must
  then list too, and cannot withdraw it while an earlier attempt may commit.
- Every part writes the upload's key. The parts of one upload then conflict with each other.

The last two change the protocol of `spec/completion.pml`, and the price of every upload.

**Test.** `KnownIssueUploadPart.IsOrderedWithACompletionThatNamesTheReplacedPart`, an expected failure.
