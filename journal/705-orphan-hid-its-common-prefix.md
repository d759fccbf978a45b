# An orphan hid its common prefix

**Found by** the independent check of the S3 clients, on real processes.

**How it showed.** A gateway paused during a PUT, and the bucket was deleted and created again. A listing with a delimiter then omitted a common
prefix with acknowledged objects, in 106 of 279 and 110 of 330 cases.

**Cause.** The listing removed [an orphan](523-object-outlived-its-bucket.md), and continued inside its prefix only if the entry had no metadata.
The store supplies the metadata if it has had to look the key up. The tests' store in memory never did.

**Fix.** The key and the delimiter decide whether an entry stands for a prefix.

**Test.** `OrphanedObjectTest.DoesNotHideItsCommonPrefix`, which failed without the fix.
