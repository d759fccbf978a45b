# A gateway of 0.5.0 aborted an upload whose manifest was pending

**Found by** the independent check of the S3 fixes, in a rolling upgrade of real processes.

**How it showed.** A new gateway died during a completion, and the client aborted through an old one. A minute later, a PUT with
`If-Match` finished the manifest's proposal, which replaced the saved object although its parts were gone: 9 of 238 times.

**Cause.** 0.5.0 does not read [the completion](515-completion-applied-late-or-twice.md), and collects parts that have no marker.

**Fix.** While an upload has a completion, its metadata has another format version, so 0.5.0 refuses every request on it.
Writing the marker again would have kept the parts, but the aborted upload would still have replaced the object. It would also
cost every completion two writes, and keep a crashed one's parts for a day.

**Cost.** A gateway of 0.5.0 answers 500 for such an upload, and for a listing of uploads that includes it. That lasts for the
completion, or after a crash until a new gateway has finished it.

**What remains.** 0.5.0 still deletes the key without reading it in DeleteBucket, and in an abort that has read it before the
completion began.

**Test.** `CompletionTest.EarlierVersionsCannotDecodeAnUploadWhoseManifestMayApply`, which failed without the fix.
