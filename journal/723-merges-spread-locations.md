# Merges did not spread shard locations

**Found by** the independent check of the rebuilt copies, on real processes ([554](554-open-locations-of-rebuilt-copies.md)).

**How it showed.** After an expansion, objects got 503 although all their copies were on running nodes.

**Cause.** A location is added to a version by a commit that two members may miss, or all members that run 0.5.0. Digests covered only
versions, so no merge saw the difference, and a joining member inherited it from its one source.

**Fix.** A second digest covers the locations, and a merge stores their union for equal versions. It is a field of its own: with one
combined digest, every merge with a node of 0.5.0 would have compared all pages.

**Cost.** 8 bytes per merge request and per stored summary. The first start counts the records again, as it already does for a store of 0.5.0.

**Test.** `LocationMergeTest`, which was an expected failure. It now also covers the comparison of pages.
