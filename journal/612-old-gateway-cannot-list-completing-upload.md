# A gateway of 0.5.0 cannot list an upload during its completion

**Found by** the independent check of the second S3 fixes, in a rolling upgrade of real processes. **It is open.**

**How it showed.** Beside four uploaders on a new gateway, ListMultipartUploads on an old one got 500 in 131 of 284 and 113 of 225
requests, without any fault. With new gateways alone, none of 145 failed.

**Cause.** Every completion gives its upload [another format version](606-old-gateway-aborted-pending-completion.md), and 0.5.0
fails the whole page if it cannot decode one entry.

**Why no gateway can fix it.** 0.5.0 decodes the same bytes for a listing and for an abort, and then deletes the key without a
condition. So it lists an upload exactly if it can abort it.

| Option | Why it lost |
|---|---|
| Readable metadata and a marker | The parts stay, but an upload whose abort got 204 still replaces a saved object. |
| No upload key during the completion | The collector of 0.5.0 takes it for closed for good, and deletes the parts of one that opens again. |
| Nodes that refuse the plain delete | They would have to know S3's keys, nodes of 0.5.0 would not, and a completion through 0.5.0 could apply a second time. |

These were judged on paper. The error is temporary and loses nothing; an upgraded gateway answers the same request.

**Test.** `KnownIssueS3Completion.AnEarlierVersionLists*`, which is expected to fail. A fix must also replace
`CompletionTest.EarlierVersionsCannotDecodeAnUploadWhoseManifestMayApply`, which asserts today's mechanism.
