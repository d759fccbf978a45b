# A gateway of 0.5.0 cannot list an upload during its completion

**Found by** the independent check of the second S3 fixes, in a rolling upgrade of real processes. **It is open.**

**How it showed.** Beside four uploaders on a new gateway, ListMultipartUploads on an old one got 500 in 131 of 284 and 113 of 225
requests, without any fault. With new gateways alone, none of 145 failed.

**Cause.** Every completion gives its upload [another format version](606-old-gateway-aborted-pending-completion.md), and 0.5.0
fails the whole page if it cannot decode one entry.

**Suggested fix, untested.** Keep the metadata readable, and stop an abort through 0.5.0 in another way. Only restoring the format
version would bring back the loss that it prevents. Until then, list uploads through upgraded gateways.

**Test.** `KnownIssueS3Completion.AnEarlierVersionLists*`, which is expected to fail. A fix must also replace
`CompletionTest.EarlierVersionsCannotDecodeAnUploadWhoseManifestMayApply`, which asserts today's mechanism.
