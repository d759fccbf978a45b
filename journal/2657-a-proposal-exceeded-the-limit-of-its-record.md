# A proposal exceeded the limit of its record (s3-6, s3-7)

**Found by** the independent check of tags and expiry. The 22nd change of the tags of an object with much metadata got 503 for good. With lifecycle rules near their limit, expiry stopped without an error.

**Cause.** The proposal of a conditional write holds the whole record and up to 64 ranks of history, about 3 KiB. The nodes applied the 16 KiB of a record's metadata to it.

**Fix.** A consensus record may be 8 KiB larger. Trimming the history to fit was the other option, but a writer learns its outcome from that history, so large records would have got more unknown outcomes.
Stored values have no such limit, so no format changes. A node of 0.7.0 still refuses the larger proposal.

**Test.** `TagChangeTest.TheLargestRecordChangesAnyNumberOfTimes` makes 70 changes, which is past the full history. It fails without the fix. Both cases hold.
