# With three nodes down, one failed write stopped the listings

**Found by** the independent check of the write protocol's fixes. It was a regression of [576](576-returned-value-undone-by-salvage.md).

**How it showed.** With 3 of 12 nodes down, a PUT or DELETE failed, as it must. Every listing that included its key then got 503.

**Cause.** The commit had reached the six live members. Its record was unconfirmed, and so needed seven. I had weighed that
for one key, and overlooked that during such an outage every write of the group fails, and that one key fails a page.

**Fix.** A writer sends no commit while fewer than seven members are up or responsive. Letting listings accept five unconfirmed
records would have brought 576 back for them.

**What remains.** A commit that is in flight when the third node fails still blocks its key, and its page, until seven are up.

**Test.** `InterruptedWriteTest.WriteThatFailsWithThreeMembersDownLeavesItsKeyReadable`.
