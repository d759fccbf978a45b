# An unanswered abort discarded a later part

Case fixcore-1 (loss), which 0.7.0 has too. The independent check of the core fixes found it on real processes.

**How it showed.** A gateway crashed during AbortMultipartUpload. A later UploadPart through another gateway got 200, and seconds after that the upload was gone.

**Cause.** The abort is a conditional delete of the upload's key, and had left a stored proposal, which the nodes then committed (entry 2003). UploadPart only read that key, so the delete kept its base.
Lifecycle rules and the expiry after 7 days use the same delete.

| Option | Result |
|---|---|
| UploadPart also reads the key's proposal | Not built. It costs a lookup per part, and misses a proposal on two members, and a paused gateway that has not proposed yet. |
| Every UploadPart writes the key | Not built. Concurrent parts would contend for one key. |
| The abort first marks the upload, as DeleteBucket marks its bucket | Chosen. UploadPart sees the mark in the read that it already does. |

**Fix.** `mark_and_close_upload` writes the key with a mark, and deletes only that version. An UploadPart that finds the mark writes the key. A mark that applies late closes nothing.
The mark is the metadata's format version 2, which 0.7.0 accepts and ignores, so it needs no finalization and no space for shards. The delete skips admission, because parts could otherwise remove every mark while it waits.
I first kept ListParts from removing the mark. That was useless: it already writes the key whenever it lists a part.

**Tests.** `spec/abort.pml`, and `InterruptedAbortTest.*`, whose four tests of later parts fail if UploadPart ignores the mark. The case fails before the fix, and holds in two runs and in its control after it.
`AnAbortThatLosesToAnInterruptedAbort...` loses the reply to the delete as before, and so now lets the mark's reply pass.
Two new tests of `AcknowledgementTest` let the nodes themselves meet a proposal that has lost its shards or has expired. Both passed without a change.

**Cost.** An abort takes two conditional writes instead of one, and has the price of a small write instead of a delete. During an upgrade, the loss remains possible if a gateway of 0.7.0 serves the abort or the part.
