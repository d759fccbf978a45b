# A listing started again for every concurrent delete

**Found by** the independent check of the S3 fixes, on real processes.

**How it showed.** A re-created bucket had 1,000 prefixes, and a client deleted 10 keys a second. A listing with a delimiter got
no reply in 60 s.

**Cause.** [The search for orphans](523-object-outlived-its-bucket.md) looked up the key of each prefix in turn, and listed the whole page again if one was gone.

**Fix.** The page ends at such a key, and the next one begins after it, so no key is listed twice. 16 lookups run at once. The same
listing took 0.31 s. Starting again only after deleting an orphan would show the prefix of one that another request has deleted.

**Cost.** One more priced page for each such key.

**Test.** `OrphanedObjectTest.AListingDoesNotStartAgainForConcurrentDeletes`, which failed without the fix.
